package check

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

func planWith(t *testing.T, sensors int) *roster.Plan {
	t.Helper()
	sc := scenario.Default()
	sc.Layout.Subregions, sc.Layout.Sensors, sc.Layout.Uneven = 3, sensors, 0
	plan, err := sc.Plan(0)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestTheCheckerFitsTheDefaultRulesAsASmallerPlanHasThem(t *testing.T) {
	listed := danger.Defaults(planWith(t, 400))
	for sensors := 2; sensors < 400; sensors += 6 {
		plan := planWith(t, sensors)
		for i, want := range danger.Defaults(plan) {
			if got := fitted(plan, listed[i], sensors/roster.Kinds); got.Count != want.Count || got.Over != want.Over {
				t.Errorf("with %d sensors, %s takes %d in %v, not %d in %v", sensors, want.Name, want.Count, want.Over, got.Count, got.Over)
			}
		}
	}
}

func TestOnlyASubregionsOwnRetirementsLowerItsCounts(t *testing.T) {
	plan := planWith(t, 200)
	widespread := danger.Defaults(plan)[0]
	for _, c := range []struct{ home, retired, least int }{{1, 0, 20}, {0, 100, 20}, {1, 100, 15}} {
		h := newHistory(Options{Subregions: 3, Period: 30 * time.Second, Network: Network{plan: plan}})
		for _, id := range plan.Members(c.home)[:c.retired] {
			h.sensor(int(id)).orders.retired = []api.Time{start}
		}
		if forms := h.formsOf(1, &widespread); forms[len(forms)-1].Count != c.least {
			t.Errorf("with %d retired in subregion %d, the least count is %d", c.retired, c.home, forms[len(forms)-1].Count)
		}
	}
}
