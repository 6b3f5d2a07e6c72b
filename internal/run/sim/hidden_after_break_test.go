package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// What the cheat logs during the break is on no backup, and it never hands that over.
func TestKnownIssueAHidingNodeStaysUnavailableAfterAShortBreakOfAllReplicas(t *testing.T) {
	t.Parallel()
	s := tell(t, `
attackers: [{kind: hide, subregions: 1, at: 20s}]
faults: [{what: kill, who: control 0, at: 75s, for: 21s}, {what: kill, who: control 1, at: 75s, for: 21s}]`)
	s.expect(55*time.Second, 1, api.Suspect)
	a := s.expect(4*time.Minute, 1, api.Suspect, api.Unavailable)
	known.IssueIf(t, a.Label == api.Unavailable, fmt.Sprintf("over two minutes later it is unavailable: %s", a.Subregions[0].Reason))
	if !s.hasOpen(4*time.Minute, api.Misbehaviour) {
		t.Error("the misbehaviour alarm has gone")
	}
}
