package ledger_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

func carryOn() error { return nil }

// checkSeries holds a series against plain queries. So it does one whose steps are about as long but cut periods, and the window's peaks.
func checkSeries(t *testing.T, l *ledger.Ledger, plan *roster.Plan, q query.Query, st query.Stepping, s int, standing ledger.Standing) {
	t.Helper()
	q.Values, q.To = roster.AllValues, min(q.To, q.Watermark)
	if q.From >= q.To {
		return
	}
	checkSteps(t, l, plan, q, st, s, standing)
	checkPeak(t, l, plan, q, st.Normal.Max, s, standing)
	st.Ends = unevenEnds(plan, q, st.Periods)
	checkSteps(t, l, plan, q, st, s, standing)
}

// unevenEnds ends some steps with a period, some at a sensor's very slot, and the others anywhere.
func unevenEnds(plan *roster.Plan, q query.Query, periods roster.Period) (ends []roster.Time) {
	random := rand.New(rand.NewPCG(uint64(q.From), uint64(q.To)))
	for end := q.From; end < q.To; ends = append(ends, end) {
		period := plan.PeriodAt(end) + 1 + min(periods, plan.PeriodAt(q.To)+1)
		anywhere := time.Duration(random.Int64N(plan.Period.Milliseconds())) * time.Millisecond
		within := [...]time.Duration{plan.Period - time.Millisecond, plan.Phase(roster.SensorID(random.IntN(plan.Enrolled()))), anywhere, 0}
		end = plan.PeriodStart(period).Add(within[random.IntN(len(within))])
	}
	return ends
}

// checkSteps holds each step against the answer to a query for all of its readings.
func checkSteps(t *testing.T, l *ledger.Ledger, plan *roster.Plan, q query.Query, st query.Stepping, s int, standing ledger.Standing) {
	t.Helper()
	trend, _ := l.Trend(q, st, s, standing, carryOn)
	end, worst := q.From.Stamp(), api.Complete
	for _, got := range trend.Steps {
		var a api.Answer
		one := q
		one.From, one.To = roster.TimeOf(got.From.UTC()), roster.TimeOf(got.To.UTC())
		l.AppendPart(&a, one, s, standing)
		want := stepOf(&a, st.Normal)
		want.From, want.To, want.Rate = end, got.To, got.Rate
		if got.From >= got.To || !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v in steps of %+v:\ngot  %+v\nwant %+v", q, st, got, want)
		}
		end, worst = got.To, worst.Worse(got.Label)
	}
	if end != q.To.Stamp() || trend.Label != worst || len(trend.Steps) != st.Count(plan, q.From, q.To) {
		t.Fatalf("%+v: %+v", q, trend)
	}
}

func stepOf(a *api.Answer, normal roster.Range) api.Step {
	part := a.Subregions[0]
	step := api.Step{Label: part.Label, Reason: part.Reason, Count: len(a.Readings), Missing: part.WitnessedOnly + part.Silent}
	tenths := 0
	for i, r := range a.Readings {
		if i == 0 {
			step.Lowest, step.Highest = new(r.Value), new(r.Value)
		}
		tenths += int(roster.ValueOf(r.Value))
		*step.Lowest, *step.Highest = min(*step.Lowest, r.Value), max(*step.Highest, r.Value)
		step.Mean = new(math.Round(10*float64(tenths)/float64(i+1)) / 100)
		if !normal.Contains(roster.ValueOf(r.Value)) {
			step.Over++
		}
	}
	for _, g := range a.Gaps {
		if b := g.Band; b != nil && !g.Recovered && (b[0] != nil && *b[0] >= normal.Max.Float() || b[1] != nil && *b[1] < normal.Min.Float()) {
			step.OverByBand++
		}
	}
	return step
}

func TestASealedSeriesNeedsOnlyTheTotals(t *testing.T) {
	pages, sealed := newHours(t, 3, true), newHours(t, 3, false)
	for _, seg := range pages.drafts() {
		adopt(sealed.Ledger, sealed.disk, sealed.now, seg)
	}
	plan, standing := pages.plan, ledger.Standing{Facts: availability.Sound()}
	alarming := plan.Scales[roster.Pressure].Normal
	q := query.Query{Values: roster.AllValues, From: plan.Start + 45e9, To: pages.now - 7e9, Watermark: pages.now}
	for _, st := range []query.Stepping{{Periods: 7, Normal: alarming}, {Periods: 250, Normal: roster.Range{Min: 100, Max: 950}}} {
		checkSeries(t, sealed.Ledger, plan, q, st, 0, standing)
	}
	narrow := q
	narrow.Filter = query.Filter{Sensors: api.SensorSet{{10, 90}}, KM: &api.KMRange{From: 0.1, To: 0.3}}
	checkSeries(t, sealed.Ledger, plan, narrow, query.Stepping{Periods: 20, Normal: alarming}, 0, standing)

	// With the segments themselves gone, only the totals can have answered.
	segment.Store{Disk: sealed.disk}.Expire(0, roster.MaxPeriods)
	sealed.Checkpoint(sealed.now)
	sealed.Ledger, _ = ledger.Open(sealed.now, plan, sealed.disk, keys.Authority{}, roster.Span{Last: 1})
	q.From, q.To = plan.Start-1e6, pages.now-1e6
	st := query.Stepping{Periods: 2, Normal: alarming}
	want, _ := pages.Trend(q, st, 0, standing, carryOn)
	got, _ := sealed.Trend(q, st, 0, standing, carryOn)
	// Totals have neither the readings' times nor their scatter, so the rates only agree.
	agree := func(got **api.Rate, want *api.Rate) {
		if g := *got; g != nil && want != nil && math.Abs(g.PerMinute-want.PerMinute) <= max(g.Margin, want.Margin) {
			*got = want
		}
	}
	agree(&got.Rate, want.Rate)
	got.Steps[0].Rate = want.Steps[0].Rate // two periods are too few
	for i := range got.Steps {
		agree(&got.Steps[i].Rate, want.Steps[i].Rate)
	}
	if want.Label != api.GapsExplained || !reflect.DeepEqual(got, want) {
		t.Fatalf("the pages give %+v\nthe totals %+v", want, got)
	}
}

func TestAnAddedSubregionsTrendSaysWhatItsPartSays(t *testing.T) {
	const added, begins, ends = 2, 9, 20
	first, _ := roster.NewPlan(roster.DefaultConfig(1e15, 2))
	plan, err := first.Amended(roster.Amendment{Edition: 1, Growth: &roster.Growth{Subregions: 1, Sensors: 4, From: begins}})
	if err != nil {
		t.Fatal(err)
	}
	l, err := ledger.Open(plan.PeriodStart(ends), plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: added})
	if err != nil {
		t.Fatal(err)
	}
	for period := roster.Period(begins); period < 15; period++ {
		for _, id := range plan.Members(added) {
			l.Enter([]ledger.Verified{{Report: &report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: period}, Subregion: added, HasReading: true}}}})
		}
	}
	standing := ledger.Standing{Facts: availability.Sound()}
	for _, tc := range []struct {
		from, to roster.Period
		want     api.Label
	}{{1, 15, api.Complete}, {1, begins, api.Unavailable}, {1, ends, api.GapsExplained}, {10, 15, api.Complete}} {
		for _, length := range []roster.Period{1, 2, 100} {
			q := query.Query{Values: roster.AllValues, From: plan.PeriodStart(tc.from), To: plan.PeriodStart(tc.to) - 1e6, Watermark: plan.PeriodStart(ends)}
			var a api.Answer
			l.AppendPart(&a, q, added, standing)
			trend, _ := l.Trend(q, query.Stepping{Periods: length}, added, standing, carryOn)
			if part := a.Subregions[0]; part.Label != tc.want || trend.Label != tc.want || trend.Started != part.Started || (trend.Started != 0) != (tc.from < begins) {
				t.Errorf("%+v in steps of %d: the part is %+v, and the trend %s since %v", tc, length, part, trend.Label, trend.Started)
			}
			for _, step := range trend.Steps {
				if step.To < plan.StartOf(added).Stamp() && step.Label != api.Unavailable {
					t.Errorf("before it began: %+v", step)
				}
			}
		}
	}
}

// A long series takes its labels from one of a single step, and breaks off at any step that is worse.
func TestOneStepCanStandForTheLabelsOfMany(t *testing.T) {
	a := accountOf(t, sealingPlan(t))
	at := a.plan.PeriodStart
	for period := range roster.Period(12) {
		if period != 5 {
			a.enter(reading(a.id, period, 2, 100))
		}
	}
	q := query.Query{Kind: a.plan.Kind(a.id), Values: roster.AllValues, From: at(0) - 1e6, To: at(12) - 1e6, Watermark: at(12),
		Filter: query.Filter{Sensors: api.SensorSet{{int(a.id), int(a.id)}}}}
	for name, tc := range map[string]struct {
		keyless roster.Time
		lost    []availability.Span
		want    api.Label
	}{
		"sound":                           {want: api.GapsExplained},
		"keys came late":                  {keyless: at(3), want: api.Unavailable},
		"keys came in the first step":     {keyless: at(1), want: api.GapsExplained},
		"lost in a step with no gap":      {lost: []availability.Span{{From: at(5), Until: at(7)}}, want: api.Unavailable},
		"lost only in the step with that": {lost: []availability.Span{{From: at(4), Until: at(5)}}, want: api.GapsExplained},
		"lost after the window":           {lost: []availability.Span{{From: at(20), Until: roster.Never}}, want: api.GapsExplained},
	} {
		standing := ledger.Standing{Facts: availability.Sound()}
		standing.Facts.Keyless, standing.Facts.Lost = tc.keyless, tc.lost
		many, _ := a.Trend(q, query.Stepping{Periods: 2}, 2, standing, carryOn)
		one, _ := a.Trend(q, query.Stepping{Periods: a.plan.End(), LabelAs: &query.Stepping{Periods: 2}}, 2, standing, carryOn)
		if many.Label != tc.want || one.Label != tc.want {
			t.Errorf("%s: %s in steps, and %s in one", name, many.Label, one.Label)
		}
	}
}

func TestAStepMissesNoSlotThatItsQueryHasPending(t *testing.T) {
	a := newAccount(t)
	id, end := a.id+1, a.plan.PeriodStart(10)-1e6
	a.enter(a.digest(reading(id, 9, 2, 920), a.id))
	a.carry(reading(id+2, 9, 2, 920))
	standing := ledger.Standing{Facts: availability.Facts{Storage: availability.NodeDown}, Overdue: end.Add(-a.plan.Period)}
	q := query.Query{Kind: a.plan.Kind(id), From: a.plan.Start, To: end, Watermark: end}
	checkSeries(t, a.Ledger, a.plan, q, query.Stepping{Periods: 2, Normal: a.plan.Scales[q.Kind].Normal}, 2, standing)
}
