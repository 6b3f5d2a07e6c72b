package campaign

import (
	"testing"

	"example.com/levee/internal/platform/known"
)

// Each resend of a reading is logged and checked anew, so the backlog is four times the stall's readings. Seed 930299 just fails with a stall of 30 s.
func TestKnownIssueAFloodRecoversSlowlyFromALongStallOfAllStorage(t *testing.T) {
	t.Parallel()
	o := tried(t, `seed: 930299
layout: {subregions: 6}
values: {floods: [{subregions: 0-5, share: 0.95, at: 5s, rise: 10s}]}
cpu: {control: 0.015}
queries: {rate: 0.3, max_window: 9m}
faults: [{what: pause, who: storage 0-5, at: 60s, for: 45s}]`)
	var found string
	for _, v := range o.Violations {
		if v.Rule == OverloadEnds {
			found = v.Detail
		} else {
			t.Error(v)
		}
	}
	known.Issue(t, found)
}
