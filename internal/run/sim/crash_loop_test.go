package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestANodeThatHasKeptRestartingIsAvailableSoonAfterItStops(t *testing.T) {
	t.Parallel()
	const restarts, apart, from = 60, 2 * time.Second, time.Minute
	faults := "faults:\n"
	for i := range time.Duration(restarts) {
		faults += fmt.Sprintf("- {what: restart, who: storage 1, at: %v}\n", from+i*apart)
	}
	s := tell(t, faults)
	s.expect(from+restarts*apart+15*time.Second, 1, api.Complete, api.GapsExplained)
	s.expect(from+restarts*apart+90*time.Second, 1, api.Complete)
}
