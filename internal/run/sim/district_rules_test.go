package sim_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestADistrictsRulesHoldOnlyWithinItsBorders(t *testing.T) {
	s := calmUntil(t, `
values: {floods: [{subregions: 4, at: 20s, share: 0.8}]}
changes:
  - {at: 5s, districts: [{name: West, subregions: 0-1}]}
  - {at: 2m1s, districts: [{name: West, subregions: 0-2}]}`)
	requireDanger := func(at time.Duration, want ...int) {
		t.Helper()
		var got []int
		for _, a := range s.alarmsAt(at, api.Danger) {
			if a.Closed == nil {
				got = append(got, a.Subregions...)
			}
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("at %v the danger is in %v, and not %v", at, got, want)
		}
	}
	damp := []api.Rule{{Name: "damp", Threshold: api.Threshold{Above: new(50.0), Count: 5}}}
	if err := errors.Join(s.RunUntil(t.Context(), 30*time.Second), s.ApplyRulesOf(roster.DistrictID{Name: "West", Since: 1}, damp)); err != nil {
		t.Fatal(err)
	}
	requireDanger(2*time.Minute, 0, 1, 4)
	requireDanger(3*time.Minute, 0, 1, 2, 4)
}
