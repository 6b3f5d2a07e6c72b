package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAnAccusationNeedsAnAttackerNearby(t *testing.T) {
	local := func(first, last int) Options {
		return Options{Scope: &roster.Span{First: first, Last: last}, Covers: func(int) bool { return true }}
	}
	for name, tc := range map[string]struct {
		captured int // the subregion of a captured sensor, or -1
		options  Options
		broken   int
	}{
		"no attacker":                        {captured: -1, broken: 1},
		"one two subregions away":            {captured: 4},
		"one three subregions away":          {captured: 3, broken: 1},
		"none, on a machine that would know": {-1, local(4, 7), 1},
		"none that this machine knows of":    {-1, local(5, 7), 0},
	} {
		w := newWorld()
		if tc.captured >= 0 {
			w.capture("sensor 700", tc.captured)
		}
		alarms := []api.Alarm{{ID: "a", Kind: api.Misbehaviour, Subregions: []int{6}}, {ID: "b", Kind: api.Silence, Subregions: []int{7}}}
		w.observe(timeOf(20), alarms)
		w.observe(timeOf(30), alarms)
		if r := w.check(tc.options); r.Broken[NoFalseAccusation] != tc.broken {
			t.Errorf("%s: %d breaches, want %d", name, r.Broken[NoFalseAccusation], tc.broken)
		}
	}
}
