package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
)

// The checker holds every answer's window and watermark against the true time.
func TestATimeServerThatAllServersShareShiftsNoAnswer(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -30 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			faults := "faults:"
			for _, who := range []string{"control 0", "control 1", "storage 0-3"} {
				faults += fmt.Sprintf("\n  - {what: skew-clock, who: %s, offset: %v, at: 1m, for: 45s}", who, offset)
			}
			s := tell(t, faults)
			s.expect(2*time.Minute, 1, api.Complete, api.GapsExplained)
			if troubles := s.troubles(0); len(troubles) == 0 || troubles[0].Kind != api.Clock {
				t.Errorf("the alarms are %+v", troubles)
			}
		})
	}
}
