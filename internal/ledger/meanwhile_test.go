package ledger

import (
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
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
	q := query.Query{Kind: l.plan.Kind(0), Values: values, Subregions: []int{0, 1}, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20), Meanwhile: l.Changes()}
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

// Each of three versions is a reading or a digest, in either subregion. They come before, between and after the parts, which are read in either order.
func TestTotalsCountOnceASlotWhoseVersionsComeWhileAnAnswerIsMade(t *testing.T) {
	for try := range 4 * 4 * 4 * 3 * 3 * 2 {
		left := try
		pick := func(n int) (i int) { i, left = left%n, left/n; return i }
		l, steps := threeSubregions(t), [3][][]Verified{}
		for i, step := 0, 0; i < 3; i++ {
			version := lateReadingIn(pick(2))
			if version[0].Value += roster.Value(300 * i); pick(2) == 1 {
				version = []Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 1}}}, Witnessed: []report.Claim{version[0].Claim(l.plan)}}}
			}
			if i > 0 {
				step = max(step, pick(3))
			}
			steps[step] = append(steps[step], version)
		}
		q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, Subregions: []int{0, 1}, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20)}
		a, first := q.EmptyAnswer(), pick(2)
		for step, versions := range steps {
			for _, version := range versions {
				l.Enter(version)
			}
			if step == 0 {
				q.Meanwhile = l.Changes()
			} else {
				l.AppendPart(a, q, (first+step)%2, Standing{})
			}
		}
		if got := query.Heading(l.plan, api.Query{}, a).Totals; got.Delivered+got.WitnessedOnly != 1 || min(got.Delivered, got.WitnessedOnly) != 0 {
			t.Errorf("try %d: one slot is counted as %+v", try, got)
		}
	}
}

// As above, and a reading lies within the filter or outside it. The slot counts if either part has counted it.
func TestTotalsUnderAKMFilterCountOnceASlotWhoseVersionsComeWhileAnAnswerIsMade(t *testing.T) {
	const digest, within, outside = 0, 1, 2
	for try := range 6 * 6 * 6 * 3 * 3 * 2 {
		left := try
		pick := func(n int) (i int) { i, left = left%n, left/n; return i }
		l, steps := threeSubregions(t), [3][][]Verified{}
		for i, step := 0, 0; i < 3; i++ {
			s := pick(2)
			version := lateReadingIn(s)
			switch version[0].Value += roster.Value(300 * i); pick(3) {
			case digest:
				version = []Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: 1}}}, Witnessed: []report.Claim{version[0].Claim(l.plan)}}}
			case within:
				version[0].X = [...]uint8{200, 50}[s]
			case outside:
				version[0].X = [...]uint8{50, 200}[s]
			}
			if i > 0 {
				step = max(step, pick(3))
			}
			steps[step] = append(steps[step], version)
		}
		q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, Subregions: []int{0, 1}, From: l.plan.PeriodStart(9), To: l.plan.PeriodStart(12), Watermark: l.plan.PeriodStart(20),
			Filter: query.Filter{KM: &api.KMRange{From: l.plan.KM(0, 128), To: l.plan.KM(1, 128)}}}
		a, first, counted := q.EmptyAnswer(), pick(2), 0
		for step, versions := range steps {
			for _, version := range versions {
				l.Enter(version)
			}
			if step == 0 {
				q.Meanwhile = l.Changes()
			} else {
				l.AppendPart(a, q, (first+step)%2, Standing{})
				counted += a.Subregions[step-1].Delivered + a.Subregions[step-1].WitnessedOnly
			}
		}
		if got := query.Heading(l.plan, api.Query{}, a).Totals; got.Delivered+got.WitnessedOnly != min(counted, 1) || min(got.Delivered, got.WitnessedOnly) != 0 {
			t.Errorf("try %d: a slot that the parts count %d times is in the totals as %+v", try, counted, got)
		}
	}
}

func TestALateReadingIsNotBothARowAndASilentGapNextDoor(t *testing.T) {
	lost := availability.Sound()
	lost.Lost = []availability.Span{{Until: roster.Never}}
	for name, tc := range map[string]struct {
		first, last roster.Period
		facts       availability.Facts
		want        api.Label
	}{
		"inside a silence":        {9, 11, availability.Sound(), api.GapsExplained},
		"the only gap":            {10, 10, availability.Sound(), api.Complete},
		"of an unavailable part":  {10, 10, availability.Facts{}, api.Unavailable},
		"after a backup":          {10, 10, lost, api.Unavailable},
		"one of two after backup": {10, 11, lost, api.GapsExplained},
	} {
		for _, shared := range []*excerpt.List{nil, {TakesSilences: true}} {
			l, standing := threeSubregions(t), Standing{Facts: tc.facts}
			answer := func(shared *excerpt.List, between func()) *api.Answer {
				q := query.Query{Kind: l.plan.Kind(0), Values: roster.AllValues, Subregions: []int{0, 1}, Filter: query.Filter{Sensors: api.SensorSet{{}}},
					From: l.plan.PeriodStart(tc.first).Add(-time.Millisecond), To: l.plan.PeriodStart(tc.last + 1).Add(-time.Millisecond), Watermark: l.plan.PeriodStart(20), Meanwhile: l.Changes()}
				if shared != nil {
					q.Filter = query.Filter{}
				}
				a := q.EmptyAnswer()
				_ = l.AppendLongPart(a, shared, q, 0, standing, func() error { return nil })
				between()
				_ = l.AppendLongPart(a, shared, q, 1, standing, func() error { return nil })
				query.ConcludeSharing(l.plan, api.Query{}, a, shared)
				shared.MoveAllTo(a)
				a.Counted = nil
				for i := range a.Gaps {
					a.Gaps[i].KM = nil // the reading gives a newer last place
				}
				return a
			}
			onBorder := lateReadingIn(1) // so that it rules out no other slot
			got := answer(shared, func() { l.Enter(onBorder) })
			want := answer(shared, func() {})
			if !reflect.DeepEqual(got, want) || got.Subregions[0].Label != tc.want || len(got.Readings) != 1 {
				t.Errorf("%s: got %+v\nand afterwards %+v", name, got, want)
			}
		}
	}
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
	slice := all.Next()[0]
	found, reached := l.AppendRows(nil, slice.Query, 1, 1000)
	if err := slice.Count(len(slice.Keep(found, reached)), reached); err != nil || count != 1 || len(found) != 2 {
		t.Errorf("%d rows were counted, and %d are found: %v", count, len(found), err)
	}
}
