package danger_test

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// Most of a boil of 90 kPa lies in subregion 2, and the rest in 1.
func TestALengthIsLeftOnlyToANeighbourThatWouldRaiseIt(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1.8e18, 4))
	if err != nil {
		t.Fatal(err)
	}
	boil := api.Threshold{Level: api.LevelAction, Above: new(80.0), Share: 0.5, Count: 4, Within: 20}
	for name, tc := range map[string]struct {
		nextDoor func(*api.Threshold)
		left     bool
	}{
		"the same rule":    {func(*api.Threshold) {}, true},
		"a lower limit":    {func(n *api.Threshold) { n.Above = new(70.0) }, true},
		"a higher limit":   {func(n *api.Threshold) { n.Above = new(95.0) }, false},
		"a higher count":   {func(n *api.Threshold) { n.Count = 9 }, false},
		"a higher share":   {func(n *api.Threshold) { n.Share = 0.9 }, false},
		"only a warning":   {func(n *api.Threshold) { n.Level = api.LevelWarning }, false},
		"another measure":  {func(n *api.Threshold) { n.Kind = "moisture" }, false},
		"a shorter window": {func(n *api.Threshold) { n.Over = api.Duration(1e9) }, false},
		"no length":        {func(n *api.Threshold) { n.Within = 0 }, false},
	} {
		other := boil
		tc.nextDoor(&other)
		book, err := danger.NewBook(plan, []api.Rule{{Name: "boil", Threshold: boil}, {Name: "boil", Subregions: "2", Threshold: other}})
		if err != nil {
			t.Fatal(err)
		}
		r, there := book.In(1)[0], at(90, 0, 0, 0, 0)
		beside := func(side int) []danger.Reading {
			return map[int][]danger.Reading{+1: there, -1: at(90, 255, 255, 255, 255)}[side]
		}
		if r.MetWith(at(90, 255, 255), beside) == tc.left {
			t.Errorf("%s: it is left to the neighbour: %v", name, !tc.left)
		}
		if r.MayCross(danger.Side{Silent: 2}, danger.Side{Readings: there}, +1) == tc.left {
			t.Errorf("%s: with its own sensors drowned, it may end: %v", name, !tc.left)
		}
		if r.MetWith(at(90, 255), beside) || r.MetWith(at(90, 0, 0), beside) {
			t.Errorf("%s: a flood spreads its alarm by one reading, or at the other border", name)
		}
	}
}
