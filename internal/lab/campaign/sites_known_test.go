package campaign

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// The empty process gives its storage nodes up, and so counts as caught up before it has read their records.
func TestKnownIssueAnEmptyLoneReplicaBehindAPoorLinkListsActionsLate(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 77120025
layout: {subregions: 8, sensors: 60, length: 300}
deployment: {backhaul: cellular}
values: {floods: [{subregions: 6-7, share: 0.8}]}
attackers: [{kind: rewrite-log, subregions: 6, at: 27s, for: 30s}]
queries: {rate: 0.5}
faults:
- {what: kill, who: control 1, at: 36s, for: 264s}
- {what: degrade, who: site 0, at: 106s, for: 128s, round_trip: 769ms, loss: 0.1, mbits: 0.016}
- {what: wipe, who: control 0, at: 108s, for: 1s}`)
	if o.Verdict == nil {
		t.Fatal(o)
	}
	var found string
	for _, v := range o.Verdict.Violations {
		if found = v.Detail; v.Rule != "alarms, proofs and operator actions are kept" {
			t.Error(v)
		}
	}
	known.Issue(t, found)
}
