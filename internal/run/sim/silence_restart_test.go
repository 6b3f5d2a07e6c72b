package sim_test

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
)

// A process that has started cannot tell for itself that the sensors stopped, while they may have walked into the outage.
func TestARestartBesideADeadNodeTakesBackNoWarningOfABreach(t *testing.T) {
	t.Parallel()
	s := outage(t, "{what: kill, who: storage 3, at: 35s}, {what: kill, who: subregion 2, share: 0.3, at: 3m}, "+
		"{what: restart, who: control 0, at: 10m}, {what: restart, who: control 1, at: 10m20s}")
	for at := 10*time.Minute - time.Second; at < 18*time.Minute; at += time.Minute {
		if alarms := s.alarmsAt(at, api.Silence); len(alarms) != 1 || !strings.Contains(alarms[0].Reason, "stopped reporting") {
			t.Fatalf("at %v the silence alarms are %+v", at, alarms)
		}
	}
}
