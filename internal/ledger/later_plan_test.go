package ledger

import (
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A replica that has reopened can enrol an added spare while this one waits for its turn.
func TestAnOrderAboutALaterPlansSensorIsPassedOver(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	l.Obey(Order{Sensor: roster.SensorID(plan.IDs()), Verb: Enroll})
	if l.Roster() != plan.Enrolled() {
		t.Errorf("%d sensors owe readings, not %d", l.Roster(), plan.Enrolled())
	}
}

// A replica with an empty disk hears carried digests before it has read the orders.
func TestACarriedDigestIsNotListedOnceItsSlotIsExcused(t *testing.T) {
	plan, _ := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	l, err := Open(plan.Start, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: 1})
	if err != nil {
		t.Fatal(err)
	}
	slot := roster.Slot{Sensor: 1, Period: 2}
	l.EnterCarried([]report.Digest{{Claim: report.Claim{Slot: slot, Band: plan.Scale(1).Band(900)}}})
	listed := func() bool {
		q := query.Query{Kind: plan.Kind(1), Values: roster.AllValues, Subregions: []int{0}, From: plan.TimeOf(slot) - 1, To: plan.TimeOf(slot), Watermark: plan.PeriodStart(4)}
		answer := q.EmptyAnswer()
		l.AppendPart(answer, q, 0, Standing{Facts: availability.Sound()})
		return slices.ContainsFunc(answer.Gaps, func(g api.Gap) bool { return g.Sensor == 1 })
	}
	before := listed()
	if l.Obey(Order{Sensor: 1, Verb: Retire, First: 1}); !before || listed() {
		t.Errorf("it is listed before the order: %v, and after: %v", before, listed())
	}
}
