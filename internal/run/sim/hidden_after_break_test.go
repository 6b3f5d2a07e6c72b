package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/platform/known"
)

// hideThroughBreak has node 1 hide readings until 245 s, and stops every replica for so long at 75 s.
func hideThroughBreak(t *testing.T, length time.Duration) story {
	t.Helper()
	return tell(t, fmt.Sprintf(`
attackers: [{kind: hide, subregions: 1, at: 20s, for: 225s}]
faults: [{what: kill, who: control 0, at: 75s, for: %[1]v}, {what: kill, who: control 1, at: 75s, for: %[1]v}]`, length))
}

// What the cheat logs during the break is on no backup, so it can keep that back, as hide-batches does. Not every break lets it, so this tries several.
func TestAHidingNodeIsUnavailableAndNamedOnlyWhileItKeepsItsLogBack(t *testing.T) {
	t.Parallel()
	keptBack := false
	for length := 21 * time.Second; length <= time.Minute && !keptBack; length += 12 * time.Second {
		s := hideThroughBreak(t, length)
		s.expect(55*time.Second, 1, api.Suspect)
		a := s.expect(4*time.Minute, 1, api.Suspect, api.Unavailable)
		if keptBack = a.Label == api.Unavailable; keptBack && !availability.LogWithheld.SaidBy(a.Subregions[0].Reason, 1) {
			t.Errorf("after a break of %v it is unavailable, and names no cheat: %s", length, a.Subregions[0].Reason)
		}
		if !s.hasOpen(4*time.Minute, api.Misbehaviour) {
			t.Error("the misbehaviour alarm has gone")
		}
		s.expect(260*time.Second, 1, api.Suspect)
	}
	if !keptBack {
		t.Error("a log that the cheat keeps back is vouched for, or no break has let it keep one back")
	}
}

func TestKnownIssueAProvenCheatIsNotSuspectAfterABreakOfAllReplicas(t *testing.T) {
	t.Parallel()
	shows := false
	for length := 21 * time.Second; length <= time.Minute && !shows; length += 12 * time.Second {
		s := hideThroughBreak(t, length)
		s.expect(55*time.Second, 1, api.Suspect)
		shows = s.expect(4*time.Minute, 1, api.Suspect, api.Unavailable).Label == api.Unavailable
	}
	known.IssueIf(t, shows, "its part is unavailable, though its alarm has not been cleared")
}
