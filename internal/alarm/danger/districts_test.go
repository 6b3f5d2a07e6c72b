package danger

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestNoLengthIsLeftToADistrictThatWouldNotJudgeIt(t *testing.T) {
	config := roster.DefaultConfig(0, 6)
	config.Districts = api.Districts{{Name: "East", Subregions: api.Span(3, 5)}}
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	network, err := NewBook(plan, nil)
	if err != nil {
		t.Fatal(err)
	}
	lax := []api.Rule{{Name: "lax", Threshold: api.Threshold{Above: new(140.0), Count: 50, Within: 100}}}
	merged, err := network.with(plan, map[roster.DistrictID]ownRules{plan.DistrictOf(3): {list: lax}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	yieldsEast := func(r *Rule) bool { return r.yields[1] }
	if slices.ContainsFunc(merged.In(2), yieldsEast) || !slices.ContainsFunc(merged.In(1), yieldsEast) || !slices.ContainsFunc(network.In(2), yieldsEast) {
		t.Error("only the subregion beside the district must judge the lengths across its eastern border itself")
	}
	if merged.hasDefaultsIn(3) || !merged.hasDefaultsIn(2) {
		t.Error("a district's counts must not shrink with its sensors, as the default ones do")
	}
}
