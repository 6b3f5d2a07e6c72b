package ledger

import (
	"fmt"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// threeSubregions has one sensor in each. Sensor 0 is silent, and can be in subregions 0 and 1.
func threeSubregions(t *testing.T) *Ledger {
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
	return l
}

func lateReadingIn(s int) []Verified {
	return []Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Period: 10}, Subregion: s, HasReading: true, Value: 400}}}}
}

// totalsAround returns the totals of subregions 0 and 1, with something happening between those parts.
func totalsAround(l *Ledger, values roster.Range, between func(*Ledger)) api.Totals {
	q := query.Query{Kind: l.plan.Kind(0), Values: values, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20), Meanwhile: l.Changes()}
	a := q.EmptyAnswer()
	l.AppendPart(a, q, 0, Standing{})
	between(l)
	if l.AppendRecent(a, nil, &q, []int{1}, func(int, *Standing) {}) == 0 {
		l.AppendPart(a, q, 1, Standing{})
	}
	return query.Heading(l.plan, api.Query{}, a).Totals
}

func TestTotalsCountOnceASlotThatIsHeardBetweenTwoParts(t *testing.T) {
	for name, arrive := range map[string]func(*Ledger){
		"a reading": func(l *Ledger) { l.Enter(lateReadingIn(1)) },
		"a digest": func(l *Ledger) {
			l.Enter([]Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 1}}}, Witnessed: []report.Claim{lateReadingIn(1)[0].Claim(l.plan)}}})
		},
		"a segment": func(l *Ledger) {
			twin := threeSubregions(t)
			twin.Enter(lateReadingIn(1))
			id, signed := twin.Draft(twin.history.intervalAt(1, 10)).Sign(keys.Authority{}.Signer())
			l.history.store().Put(id, signed)
			l.Adopt(id)
		},
	} {
		for _, values := range []roster.Range{{Max: 1000}, {Min: 900, Max: 1000}} {
			l := threeSubregions(t)
			before := totalsAround(l, values, func(*Ledger) {})
			got := totalsAround(l, values, arrive)
			if after := totalsAround(l, values, func(*Ledger) {}); got != after || after.Silent != before.Silent-1 {
				t.Errorf("%s, asking for %v: %+v before, %+v meanwhile, %+v after", name, values, before, got, after)
			}
		}
	}
}

func TestKnownIssueASecondVersionBetweenTwoPartsIsInTheTotalsTwice(t *testing.T) {
	l, all, found := threeSubregions(t), roster.Range{Max: 1000}, ""
	l.Enter(lateReadingIn(0))
	if got := totalsAround(l, all, func(l *Ledger) { l.Enter(lateReadingIn(1)) }); got.Delivered != 1 {
		found = fmt.Sprintf("one slot is delivered %d times", got.Delivered)
	}
	known.Issue(t, found)
}

func TestKnownIssueALateReadingIsARowAndAlsoASilentGapNextDoor(t *testing.T) {
	l, found := threeSubregions(t), ""
	q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20), Meanwhile: l.Changes()}
	a := q.EmptyAnswer()
	l.AppendPart(a, q, 0, Standing{})
	l.Enter(lateReadingIn(1))
	l.AppendPart(a, q, 1, Standing{})
	query.Conclude(l.plan, api.Query{}, a)
	for _, g := range a.Gaps {
		if row := a.Readings[0]; g.Sensor == row.Sensor && g.From <= row.Time && row.Time <= g.To {
			found = fmt.Sprintf("%+v is also a gap of subregion %d", row, g.Subregion)
		}
	}
	known.Issue(t, found)
}

func TestALongAnswerLeavesOutTheLateReadingsOfARetiredSensor(t *testing.T) {
	l := threeSubregions(t)
	later := lateReadingIn(1)
	later[0].Slot = roster.Slot{Sensor: 2, Period: 11}
	l.Enter(later)
	l.Obey(Order{Sensor: 0, Verb: Retire, First: 5})
	end := l.plan.PeriodStart(20)
	q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, Subregions: []int{1}, From: l.plan.PeriodStart(9), To: end, Watermark: end, CountUpTo: end}
	head := q.EmptyAnswer()
	m, _ := l.CountPart(head, q, 1, Standing{}, func() error { return nil })
	head.Tallies = []api.Tally{{Subregion: 1, Readings: m.Count, Newest: m.Newest}}
	all, count := query.NewRows(l.plan, q, head, 1000)

	l.Enter(lateReadingIn(1))
	slice, _ := all.Next()
	found, reached := l.AppendRows(nil, slice.Query, 1, 1000)
	if err := slice.Count(len(slice.Keep(found, reached)), reached); err != nil || count != 1 || len(found) != 2 {
		t.Errorf("%d rows were counted, and %d are found: %v", count, len(found), err)
	}
}
