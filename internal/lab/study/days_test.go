package study

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/judge/check"
)

func TestEveryCaseOfDaysHasAScenario(t *testing.T) {
	for _, c := range DaysCases {
		for _, length := range c.Lengths {
			for _, backhaul := range []string{LAN, "cellular"} {
				if _, err := (&LongOutage{Case: c, Backhaul: backhaul, For: check.Took(length)}).Scenario(); err != nil {
					t.Errorf("%s for %v on %s: %v", c.Name, length, backhaul, err)
				}
			}
		}
	}
}

func TestDaysCountsTheReadingsThatAreLostAndNoOthers(t *testing.T) {
	t.Parallel()
	c := DaysCases[slices.IndexFunc(DaysCases, func(c DaysCase) bool { return c.Name == "links-week" })]
	small := []string{"layout.sensors=12", "layout.length=50", "mobility.roam=15", "values.floods=[]"}
	runs := LongOutages{{Case: c, Backhaul: LAN, For: check.Took(10 * time.Minute), Set: small}}
	c.endless = true // so the backlog never comes
	runs = append(runs, LongOutage{Case: c, Backhaul: LAN, For: runs[0].For, Set: small})
	if err := runs.Run(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	if whole := runs[0]; runs.Broken() || whole.Missing.Of < 48*39 || whole.Drained == check.Took(check.Infinite) || whole.Available > check.Took(18*time.Second) {
		t.Errorf("after a repair:\n%v", runs)
	}
	if cut := runs[1]; cut.Missing.Count < 12*10 || cut.Prompt.Value() > 0.7 {
		t.Errorf("with no repair:\n%v", runs)
	}
}
