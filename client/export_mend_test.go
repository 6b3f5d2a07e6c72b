package client

import (
	"testing"

	"example.com/levee/api"
)

func TestMendingTakesNewRecordsAndDestroysNoOldOnes(t *testing.T) {
	records := func(rows int, unreachable ...int) api.ExportPiece {
		return api.ExportPiece{Export: "id", Coverage: api.Coverage{Unreachable: unreachable}, Files: []api.ExportFile{{Table: "alarms", Rows: rows}}}
	}
	old := savedPiece{ExportPiece: records(2)}
	for name, c := range map[string]struct {
		fetched         api.ExportPiece
		stays, setAside bool
	}{
		"the same":                  {records(2), false, false},
		"fewer, as after a merge":   {records(1), false, true},
		"fewer, with a node out":    {records(1, 7), true, false},
		"as many, with a node out":  {records(2, 7), true, false},
		"one more, with a node out": {records(3, 7), false, true},
	} {
		fetched := []fetchedPiece{{ExportPiece: c.fetched}}
		stays := new(exportDir).isBetter(old, fetched)
		if setAside := !stays && mayHaveMore(old, fetched); stays != c.stays || setAside != c.setAside {
			t.Errorf("%s: the old records stay: %v, are set aside: %v", name, stays, setAside)
		}
	}
}

func TestMendingKeepsBandsThatHaveSinceExpired(t *testing.T) {
	outage := func(gaps int) api.ExportPiece {
		return api.ExportPiece{Kind: "pressure", Label: api.Unavailable, Files: []api.ExportFile{{Table: "readings"}, {Table: "gaps", Rows: gaps}}}
	}
	if !mayHaveMore(savedPiece{ExportPiece: outage(40)}, []fetchedPiece{{ExportPiece: outage(0)}}) {
		t.Error("the gaps are overwritten")
	}
}
