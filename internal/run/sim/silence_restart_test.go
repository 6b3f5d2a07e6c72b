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

// The first to drown are only unheard to both starts of the replicas. The next are fewer, and are seen to stop.
func TestASilenceThatIsGraverButSmallerIsNotHeldBackAfterARestart(t *testing.T) {
	t.Parallel()
	s := outage(t, "{what: kill, who: storage 3, at: 35s}, {what: kill, who: subregion 2, share: 0.3, at: 3m}, "+
		"{what: restart, who: control 0, at: 3m10s}, {what: restart, who: control 1, at: 3m30s}, "+
		"{what: restart, who: control 0, at: 9m}, {what: restart, who: control 1, at: 9m20s}, {what: kill, who: subregion 2, share: 0.5, at: 10m}")
	const graver = "in subregion 2 stopped reporting"
	if alarms := s.alarmsAt(10*time.Minute, api.Silence); len(alarms) != 1 || strings.Contains(alarms[0].Reason, graver) {
		t.Fatalf("at first the silence alarms are %+v", alarms)
	}
	if alarms := s.alarmsAt(11*time.Minute+30*time.Second, api.Silence); len(alarms) != 1 || !strings.Contains(alarms[0].Reason, graver) {
		t.Errorf("90 s after the second drowning they are %+v", alarms)
	}
}
