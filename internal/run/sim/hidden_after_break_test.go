package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// What the cheat logs during the break is on no backup, and it may never hand that over. Not every break shows it, so this tries several.
func TestKnownIssueAHidingNodeStaysUnavailableAfterAShortBreakOfAllReplicas(t *testing.T) {
	t.Parallel()
	var found string
	for length := 21 * time.Second; length <= time.Minute && found == ""; length += 12 * time.Second {
		s := tell(t, fmt.Sprintf(`
attackers: [{kind: hide, subregions: 1, at: 20s}]
faults: [{what: kill, who: control 0, at: 75s, for: %[1]v}, {what: kill, who: control 1, at: 75s, for: %[1]v}]`, length))
		s.expect(55*time.Second, 1, api.Suspect)
		if a := s.expect(4*time.Minute, 1, api.Suspect, api.Unavailable); a.Label == api.Unavailable {
			found = fmt.Sprintf("long after a break of %v it is unavailable: %s", length, a.Subregions[0].Reason)
		}
		if !s.hasOpen(4*time.Minute, api.Misbehaviour) {
			t.Error("the misbehaviour alarm has gone")
		}
	}
	known.Issue(t, found)
}
