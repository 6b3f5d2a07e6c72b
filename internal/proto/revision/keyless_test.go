package revision

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestSensorsAreKeylessOnlyIfTheirKeysWaitedForTheSettlement(t *testing.T) {
	growth := roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 10, From: 2}}
	origin, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	plan := origin.Under([]roster.Amendment{growth})
	late := plan.PeriodStart(9)
	for name, c := range map[string]struct {
		turn     *Turn
		restored bool
		// settledAt has a time for each operator, none of whom knows of the others.
		settledAt []roster.Time
		want      roster.Time
	}{
		"it broke off":                  {new(Turn), false, []roster.Time{late}, late},
		"it was settled in time":        {new(Turn), false, []roster.Time{plan.Start}, 0},
		"0.3.0 made it":                 {nil, false, []roster.Time{late}, 0},
		"a restore gave out the keys":   {new(Turn), true, []roster.Time{late}, 0},
		"it was settled again":          {new(Turn), false, []roster.Time{late, late.Add(time.Hour)}, late},
		"it was in time, and then late": {new(Turn), false, []roster.Time{plan.Start, late}, 0},
	} {
		b := NewBook(signers)
		revise(t, b, rootKey, "", Change{Amend: &growth, Turn: c.turn})
		if c.restored {
			revise(t, b, rootKey, "", NewRestore(b.State(), 1))
		}
		unsettled := b.State()
		for _, at := range c.settledAt {
			signed, err := unsettled.Sign(rootKey, nil, unsettled.Settlement(plan, at))
			if err == nil {
				err = b.Add(signed)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, when := range []string{"at first", "after a later restore"} {
			if got := b.State().KeylessUntil(plan, plan.Subregions()-1); got != c.want || b.State().Settled != 1 {
				t.Errorf("%s, %s: keyless until %v, want %v", name, when, got, c.want)
			}
			revise(t, b, rootKey, "", NewRestore(b.State(), 2))
		}
	}
}
