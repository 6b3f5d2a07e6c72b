package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestKMRulesOutNoWithheldGap(t *testing.T) {
	t.Parallel()
	s := tell(t, "attackers: [{kind: hide, subregions: 2, at: 1s}]")
	s.runUntil(2 * time.Minute)
	ask := func(km *api.KMRange) *api.Answer {
		q := api.Query{Kind: "pressure", Subregions: []int{2}, From: s.Plan.Start.Stamp(), To: s.Plan.Start.Add(time.Minute).Stamp(), KM: km}
		a, err := s.Ask(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		return a
	}
	whole, narrow := ask(nil), ask(&api.KMRange{From: s.Plan.KM(2, 1), To: s.Plan.KM(2, 20)})
	if len(narrow.Readings) >= len(whole.Readings) || !slices.ContainsFunc(whole.Gaps, func(g api.Gap) bool { return g.Cause == api.Withheld }) {
		t.Fatalf("the test shows nothing: %+v", whole.Subregions)
	}
	if len(narrow.Gaps) != len(whole.Gaps) {
		t.Errorf("it has %d of the subregion's %d gaps", len(narrow.Gaps), len(whole.Gaps))
	}
	for _, g := range narrow.Gaps {
		isRow := slices.ContainsFunc(narrow.Readings, func(r api.Reading) bool { return r.Sensor == g.Sensor && r.Time == g.From })
		if g.Recovered != isRow || (g.Value != nil) != (g.Cause == api.Withheld) {
			t.Errorf("%+v is a row: %v", g, isRow)
		}
	}
}
