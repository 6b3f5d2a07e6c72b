package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// untilNodeDownAfterBoot has every server start with its clock so far ahead for a minute. It returns how long a later outage's alarm takes.
func untilNodeDownAfterBoot(t *testing.T, ahead time.Duration, faults string) time.Duration {
	const dies = 6 * time.Minute
	faults += "  - {what: power-loss, who: cluster, at: 2m, for: 2s}\n  - {what: kill, who: storage 1, at: 6m, for: 2m}\n"
	if ahead != 0 {
		faults += allSlow(-ahead, 121*time.Second, time.Minute)
	}
	s := calmStory(t, oneReplica+faults)
	for s.runUntil(dies); s.Elapsed() < dies+time.Minute; s.runUntil(s.Elapsed() + 250*time.Millisecond) {
		if o, _ := s.Observe(0); slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.NodeDown && a.Closed == nil }) {
			break
		}
	}
	return s.Elapsed() - dies
}

func TestAlarmsAreOnTimeAfterServersThatAllStartedFastArePutRight(t *testing.T) {
	t.Parallel()
	if usual, got := untilNodeDownAfterBoot(t, 0, ""), untilNodeDownAfterBoot(t, time.Hour, ""); got > usual+2*time.Second {
		t.Errorf("the alarm took %v, and usually takes %v", got, usual)
	}
}

func TestKnownIssueAlarmsAreLateAfterServersWereAllFastWithNoSensorHeard(t *testing.T) {
	t.Parallel()
	const deaf = "  - {what: cut, who: storage 0-2, from: radio, at: 115s, for: 30s}\n"
	found := ""
	if usual, got := untilNodeDownAfterBoot(t, 0, deaf), untilNodeDownAfterBoot(t, time.Hour, deaf); got > usual+2*time.Second {
		found = fmt.Sprintf("the alarm took %v, and usually takes %v", got, usual)
	}
	known.Issue(t, found)
}
