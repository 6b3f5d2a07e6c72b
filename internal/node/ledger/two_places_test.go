package ledger

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Captured sensor 0 reports period 8 from the border with subregion 1, and also from the far end of subregion 0. Then it falls silent.
func TestKnownIssueASensorThatGivesTwoPlacesIsSoughtOnlyFromOne(t *testing.T) {
	config := roster.DefaultConfig(1e15, 3)
	config.Sensors, config.Spares = []int{1, 1, 1}, 0
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	l, err := Open(plan.PeriodStart(20), plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 2})
	if err != nil {
		t.Fatal(err)
	}
	chargedAfter := func(x uint8, value roster.Value) bool {
		l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Period: 8}, X: x, HasReading: true, Value: value}}}})
		return slices.ContainsFunc(silentParts(l).Gaps, func(g api.Gap) bool { return g.Sensor == 0 && g.Subregion == 1 })
	}
	if !chargedAfter(255, 900) {
		t.Fatal("its silence is not charged next door from the border")
	}
	found := ""
	if !chargedAfter(0, 400) {
		found = "its second version has taken the gap out of subregion 1"
	}
	known.Issue(t, found)
}
