package danger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// wetBetween returns a window in which each reading from one position to another has some value.
func wetBetween(readings []danger.Reading, west, east int, kPa float64) []danger.Reading {
	for i := range readings {
		if x := int(readings[i].X); west <= x && x <= east {
			readings[i].Value = exactly(kPa)
		}
	}
	return readings
}

func opens(t *testing.T, r *danger.Rule, readings []danger.Reading, others ...*danger.Rule) cell.Steps {
	return r.Opens(r.ScaleOf(planOf(t, 200), others), danger.TallyOf(r, readings), danger.Alone(0))
}

func TestWhichCellsARuleOpens(t *testing.T) {
	local, share := rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50}), rule(t, api.Threshold{Above: new(80.0), Count: 20, Share: 0.05})
	strays := func(readings []danger.Reading) []danger.Reading { return wetBetween(readings, 220, 221, 90) }
	liars := wetBetween(window(400), 0, 255, 100)
	liars[0].Value, liars[1].Value = exactly(900), exactly(900)
	for name, c := range map[string]struct {
		rule     *danger.Rule
		readings []danger.Reading
		want     cell.Steps
	}{
		"a boil":                  {local, strays(wetBetween(window(400), 70, 85, 100)), "..0..."},
		"one that meets a share":  {share, strays(wetBetween(window(400), 70, 85, 100)), "..0..."},
		"one on a cell's edge":    {local, wetBetween(window(400), 92, 112, 130), "..11.."},
		"two":                     {local, wetBetween(wetBetween(window(400), 10, 25, 100), 220, 235, 170), ".0...2"},
		"a boil in a flood":       {share, wetBetween(wetBetween(window(400), 0, 255, 100), 120, 125, 165), ".00200"},
		"two sensors that lie":    {share, liars, ".00000"},
		"readings with no place":  {local, carried(40, 125, 0, 120), "0....."},
		"a rise":                  {rule(t, api.Threshold{Rise: new(5.0)}), wetBetween(window(400), 128, 255, 200), "0....."},
		"a fall, by its own sign": {rule(t, api.Threshold{Below: new(20.0)}), wetBetween(window(400), 0, 20, 9), ".1...."},
	} {
		if got := opens(t, c.rule, c.readings); !c.rule.Met(c.readings) || got != c.want {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestEveryRuleOfAClassGivesACellTheSameStep(t *testing.T) {
	near, far := rule(t, api.Threshold{Above: new(80.0)}), rule(t, api.Threshold{Above: new(120.0)})
	other, readings := rule(t, api.Threshold{Kind: "moisture", Above: new(10.0)}), wetBetween(window(400), 0, 20, 165)
	if got := opens(t, far, readings, near, far, other); got != ".2...." || got != opens(t, near, readings, near, far, other) {
		t.Errorf("%q", got)
	}
}

// This owes nothing to tallies: every length that meets the rule by itself must have an open cell, and no cell without a high reading may open.
func TestEveryLengthThatMeetsARuleHasAnOpenCell(t *testing.T) {
	plan, lengths := planOf(t, 200), 0
	for seed := range uint64(300) {
		random, readings := rand.New(rand.NewPCG(seed, 3)), window(400)
		for range 1 + random.IntN(4) {
			west := random.IntN(256)
			wetBetween(readings, west, west+random.IntN(30), 100)
		}
		within := []int{8, 26, 64}[random.IntN(3)]
		r := rule(t, api.Threshold{Above: new(80.0), Count: 4 + random.IntN(8), Share: 0.25, Within: plan.Length * float64(within) / 256})
		if !r.Met(readings) {
			continue
		}
		open := opens(t, r, readings)
		isOpen := func(h danger.Reading) bool { _, is := open.At(1 + plan.CellOf(h.X)); return is }
		high := slices.DeleteFunc(slices.Clone(readings), func(h danger.Reading) bool { return h.Value.Min <= roster.ValueOf(80) })
		for west := 0; west+within <= 256; west++ {
			outside := func(h danger.Reading) bool { return int(h.X) < west || int(h.X) >= west+within }
			here := slices.DeleteFunc(slices.Clone(high), outside)
			if len(here) >= r.Count && 4*len(here) >= len(slices.DeleteFunc(slices.Clone(readings), outside)) {
				if lengths++; !slices.ContainsFunc(here, isOpen) {
					t.Fatalf("seed %d: %q lacks the length from %d", seed, open, west)
				}
			}
		}
		for place := range open.Open() {
			if !slices.ContainsFunc(high, func(h danger.Reading) bool { return 1+plan.CellOf(h.X) == place }) {
				t.Fatalf("seed %d: %q has a dry cell", seed, open)
			}
		}
	}
	if lengths < 1000 {
		t.Errorf("only %d lengths met a rule", lengths)
	}
}
