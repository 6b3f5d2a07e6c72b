package sim_test

import (
	"fmt"
	"testing"
	"time"
)

// The checker holds each row that one replica has shown against the other's answers.
func TestAReplicaThatNobodyHearsShowsNoRowOfARevokedSensor(t *testing.T) {
	t.Parallel()
	for _, trip := range []string{"0s", "80ms"} {
		t.Run(trip, func(t *testing.T) {
			t.Parallel()
			settings := "deployment: {backhaul: {round_trip: " + trip + "}}\nfaults:\n  - {what: cut, who: control 0, direction: out, at: 69900ms, for: 45s}"
			for sensor := 60; sensor < 80; sensor += 2 {
				settings += fmt.Sprintf("\n  - {what: revoke, who: sensor %d, at: 70s}", sensor)
			}
			s := tell(t, settings)
			for s.ask(70*time.Second, 1); s.Elapsed() < 125*time.Second; {
				s.since("pressure", time.Minute)
				s.since("moisture", time.Minute)
				s.ask(s.Elapsed()+100*time.Millisecond, 1)
			}
		})
	}
}
