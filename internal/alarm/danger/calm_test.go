package danger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
)

func calmCells(t *testing.T, r *danger.Rule, readings []danger.Reading, silent int) cell.Steps {
	return r.CalmCells(r.ScaleOf(planOf(t, 200), nil), danger.TallyOf(r, readings), silent, "000000")
}

func TestWhichCellsARuleHasLeft(t *testing.T) {
	local, share := rule(t, api.Threshold{Above: new(80.0), Count: 9, Share: 0.25, Within: 50}), rule(t, api.Threshold{Above: new(80.0), Count: 20, Share: 0.05})
	boil := func() []danger.Reading { return wetBetween(window(400), 70, 85, 100) }
	for name, c := range map[string]struct {
		rule     *danger.Rule
		readings []danger.Reading
		silent   int
		want     cell.Steps
	}{
		"all but a boil's":                {local, boil(), 0, "00.000"},
		"the same under a share":          {share, boil(), 0, "00.000"},
		"a boil at a cell's edge":         {local, wetBetween(window(400), 86, 101, 100), 0, "00.000"},
		"a seep at half of the threshold": {local, wetBetween(boil(), 180, 183, 100), 0, "00.0.0"},
		"a damp cell under a share":       {share, wetBetween(boil(), 180, 182, 100), 0, "00.0.0"},
		"a boil's edge at a border":       {local, wetBetween(boil(), 0, 1, 100), 0, "0..000"},
		"one dead sensor":                 {local, boil(), 4, "00.000"},
		"enough to hide a boil":           {local, boil(), 16, "......"},
		"a flood":                         {share, wetBetween(window(400), 0, 255, 100), 0, "0....."},
		"a rise":                          {rule(t, api.Threshold{Rise: new(5.0)}), window(400), 0, ""},
	} {
		if got := calmCells(t, c.rule, c.readings, c.silent); got != c.want {
			t.Errorf("%s: %q", name, got)
		}
	}
}

// Some readings of a random window go missing. No cell that the whole window opens is then called calm.
func TestMissingReadingsNeverCloseACell(t *testing.T) {
	plan, closed, held := planOf(t, 200), 0, 0
	for seed := range uint64(2000) {
		random, readings := rand.New(rand.NewPCG(seed, 4)), window(400)
		for range 1 + random.IntN(4) {
			west := random.IntN(256)
			wetBetween(readings, west, west+random.IntN(1<<random.IntN(6)), 100)
		}
		threshold := api.Threshold{Above: new(80.0), Count: 4 + random.IntN(8), Share: 0.25, Within: plan.Length * float64([]int{0, 8, 26, 64}[random.IntN(4)]) / 256}
		if threshold.Within == 0 {
			threshold.Share = 0.03
		}
		r := rule(t, threshold)
		if !r.Met(readings) {
			continue
		}
		west := random.IntN(256)
		east := west + random.IntN(12)
		heard := slices.DeleteFunc(slices.Clone(readings), func(h danger.Reading) bool { return west <= int(h.X) && int(h.X) < east })
		calm, open := calmCells(t, r, heard, len(readings)-len(heard)), opens(t, r, readings)
		if open.Within(calm).Any() {
			t.Fatalf("seed %d: %q are calm, and %q would open", seed, calm, open)
		}
		if calm[1:].Any() {
			closed++
		} else {
			held++
		}
	}
	if closed < 300 || held < 100 {
		t.Errorf("cells were calm in %d windows, and none in %d", closed, held)
	}
}
