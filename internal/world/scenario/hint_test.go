package scenario_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestDemoShowsAllFourLabelsWhereItSays(t *testing.T) {
	sc, err := scenario.Load("demo", scenario.Overrides{Subregions: 12, Set: []string{"rate=0", "watch=0", "census=0"}})
	if err != nil {
		t.Fatal(err)
	}
	run, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var seen []api.Label
	for _, hint := range sc.Hints {
		if err := run.RunUntil(t.Context(), hint.At); err != nil {
			t.Fatal(err)
		}
		answer, err := run.Ask(t.Context(), api.Query{Kind: "pressure", Above: new(80.0), Subregions: hint.Subregions.In(12), Last: 10 * time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		if answer.Label != hint.Label {
			t.Errorf("after %v the hint says %s, and the answer %+v", hint.At, hint.Label, answer.Subregions)
		}
		seen = append(seen, answer.Label)
	}
	if slices.Sort(seen); len(slices.Compact(seen)) != 4 {
		t.Errorf("saw only %v", seen)
	}
}
