package ledger_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/peak"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// checkPeak holds a place against what its definition makes of a plain query's rows and gaps.
func checkPeak(t *testing.T, l *ledger.Ledger, plan *roster.Plan, q query.Query, limit roster.Value, s int, standing ledger.Standing) {
	t.Helper()
	var a api.Answer
	l.AppendPart(&a, q, s, standing)
	got, _ := l.Peak(q, limit, s, standing, carryOn)
	want := api.PeakPlace{Part: a.Subregions[0], Over: timeOverOf(plan, &a, q, limit), Rise: riseOf(plan, &a, q)}
	for _, r := range a.Readings {
		if want.Peak == nil || r.Value > want.Peak.Value {
			want.Peak = &api.PeakReading{Sample: api.Sample{Time: r.Time, Value: r.Value, KM: r.KM}, Sensor: r.Sensor}
		}
	}
	want.Hidden = hiddenOf(&a, &want, q)
	if got.Hidden != nil && want.Hidden != nil {
		higher, listed := want.Hidden.Gaps, got.Hidden.Gaps
		silences := len(higher) - want.Hidden.Banded
		if len(listed) != min(5, want.Hidden.Banded)+min(5, silences) || slices.ContainsFunc(listed, func(g api.Gap) bool {
			return !slices.ContainsFunc(higher, func(o api.Gap) bool { return reflect.DeepEqual(g, o) })
		}) {
			t.Fatalf("%+v: it lists %s\nof %s", q, asJSON(listed), asJSON(higher))
		}
		want.Hidden.Gaps = listed
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v over %v:\ngot  %s\nwant %s", q, limit, asJSON(got), asJSON(want))
	}
}

func asJSON(v any) []byte {
	text, _ := json.Marshal(v)
	return text
}

// byCell returns the values of each cell, in groups of so many periods.
func byCell(plan *roster.Plan, a *api.Answer, periods roster.Period) []map[roster.Period][]roster.Value {
	cells := make([]map[roster.Period][]roster.Value, plan.Cells())
	for _, r := range a.Readings {
		cell, group := plan.CellOf(plan.Cell(r.Subregion, r.KM)), plan.PeriodAt(query.Instant(r.Time))/periods
		if cells[cell] == nil {
			cells[cell] = map[roster.Period][]roster.Value{}
		}
		cells[cell][group] = append(cells[cell][group], roster.ValueOf(r.Value))
	}
	return cells
}

func kmOfCell(plan *roster.Plan, a *api.Answer, cell int) api.KMRange {
	from, to := plan.CellKM(a.Subregions[0].Subregion, cell)
	return api.KMRange{From: from, To: to}
}

func timeOverOf(plan *roster.Plan, a *api.Answer, q query.Query, limit roster.Value) (longest *api.TimeOver) {
	var most time.Duration
	for cell, periods := range byCell(plan, a, 1) {
		var lasted time.Duration
		for _, values := range periods {
			if all := len(values); 4*len(slices.DeleteFunc(values, func(v roster.Value) bool { return v <= limit })) >= all {
				lasted += plan.Period
			}
		}
		if lasted > most {
			most, longest = lasted, &api.TimeOver{Seconds: min(lasted, q.To.Sub(max(q.From, plan.Start-1e6))).Seconds(), KM: kmOfCell(plan, a, cell)}
		}
	}
	return longest
}

// riseOf tries every pair of levels.
func riseOf(plan *roster.Plan, a *api.Answer, q query.Query) (greatest *api.Rise) {
	length, most := peak.StepPeriods(plan), 0.0
	for cell, groups := range byCell(plan, a, length) {
		means := map[roster.Period]float64{}
		for step, values := range groups {
			sum := 0.0
			for _, v := range values {
				sum += float64(v)
			}
			if len(values) >= 5 {
				means[step] = math.Floor(10 * sum / float64(len(values)))
			}
		}
		steps := slices.Sorted(maps.Keys(means))
		for i, to := range steps {
			for _, from := range steps[:i] {
				if amount := means[to] - means[from]; amount > most {
					most, greatest = amount, &api.Rise{Amount: amount / 100, Low: means[from] / 100, High: means[to] / 100, KM: kmOfCell(plan, a, cell),
						From: max(q.From.Stamp(), plan.PeriodStart(from*length).Stamp()-1), To: min(q.To.Stamp(), plan.PeriodStart((to+1)*length).Stamp()-1)}
				}
			}
		}
	}
	return greatest
}

// hiddenOf lists every gap that could be higher.
func hiddenOf(a *api.Answer, place *api.PeakPlace, q query.Query) *api.Hidden {
	hidden, highest, upper := new(api.Hidden), math.Inf(-1), math.Inf(-1)
	if place.Peak != nil {
		highest = place.Peak.Value
	}
	if place.Label == api.Unavailable {
		upper = math.Inf(1)
	}
	for _, g := range a.Gaps {
		edge := math.Inf(1)
		if g.Band != nil {
			edge = *cmp.Or(g.Band[1], &edge)
		}
		if g.Value != nil || edge <= highest || g.Band != nil && highest == roster.MaxValue.Float() {
			continue
		}
		if hidden.Gaps, upper = append(hidden.Gaps, g), max(upper, edge); g.Band == nil {
			continue
		}
		hidden.Banded++
		if low := g.Band[0]; low != nil && *low >= highest && q.Filter.KM == nil && (hidden.Above == nil || *low > *hidden.Above) {
			hidden.Above = low
		}
	}
	if math.IsInf(upper, -1) {
		return nil
	} else if !math.IsInf(upper, 1) {
		hidden.AtMost = &upper
	}
	return hidden
}

func TestSealedPeaksNeedNoSegmentForAnyLimit(t *testing.T) {
	pages, sealed := newHours(t, 3, true), newHours(t, 3, false)
	for _, seg := range pages.drafts() {
		adopt(sealed.Ledger, sealed.disk, sealed.now, seg)
	}
	plan, standing := pages.plan, ledger.Standing{Facts: availability.Sound()}
	q := query.Query{Values: roster.AllValues, From: plan.Start - 1e6, To: pages.now - 1e6, Watermark: pages.now}
	limits := []roster.Value{800, 0, 580, 601, 2000}
	for _, limit := range limits {
		checkPeak(t, sealed.Ledger, plan, q, limit, 0, standing)
	}

	unread := standing
	unread.Facts.Unlisted, unread.Facts.UnreadUntil = true, plan.PeriodStart(200)
	checkPeak(t, sealed.Ledger, plan, q, 800, 0, unread)

	segment.Store{Disk: sealed.disk}.Expire(0, roster.MaxPeriods)
	sealed.Checkpoint(sealed.now)
	sealed.Ledger, _ = ledger.Open(sealed.now, plan, sealed.disk, keys.Authority{}, roster.Span{Last: 1})
	for _, limit := range limits {
		want, _ := pages.Peak(q, limit, 0, standing, carryOn)
		if got, _ := sealed.Peak(q, limit, 0, standing, carryOn); !reflect.DeepEqual(got, want) {
			t.Fatalf("over %v the pages give %s\nthe index %s", limit, asJSON(want), asJSON(got))
		}
	}
}

// peakRecordsOf returns the index's records that release 0.6.0 knows nothing of.
func peakRecordsOf(d *disk.Memory) (records []disk.Change) {
	d.Scan([]byte{'I'}, []byte{'J'}, func(key, value []byte) bool {
		if len(key) == 8 && key[3]&15 >= 10 {
			records = append(records, disk.Change{Key: slices.Clone(key), Value: slices.Clone(value)})
		}
		return true
	})
	return records
}

func TestPeaksAreRightOfHistoryThatAnEarlierReleaseIndexed(t *testing.T) {
	pages, sealed := newHours(t, 2, true), newHours(t, 2, false)
	for _, seg := range pages.drafts() {
		adopt(sealed.Ledger, sealed.disk, sealed.now, seg)
	}
	plan, standing, records := pages.plan, ledger.Standing{Facts: availability.Sound()}, peakRecordsOf(sealed.disk)
	q := query.Query{Values: roster.AllValues, From: plan.Start - 1e6, To: pages.now - 1e6, Watermark: pages.now}
	restartWithout := func() {
		sealed.Checkpoint(sealed.now)
		for _, r := range records {
			sealed.disk.Write(disk.Delete(r.Key))
		}
		sealed.Ledger, _ = ledger.Open(sealed.now, plan, sealed.disk, keys.Authority{}, roster.Span{Last: 1})
	}
	restartWithout()
	for sealed.IndexOldHistory() {
	}
	if len(records) == 0 || !reflect.DeepEqual(peakRecordsOf(sealed.disk), records) {
		t.Error("the records were not made in the background")
	}
	restartWithout()
	checkPeak(t, sealed.Ledger, plan, q, 600, 0, standing)

	// The earlier release adopts a late and higher reading, and leaves these records as they were.
	late := segment.Reading{Slot: roster.Slot{Sensor: plan.Members(1)[0], Period: 7}, Value: 1500}
	q.Kind = plan.Kind(late.Sensor)
	adopt(sealed.Ledger, sealed.disk, sealed.now, &segment.Segment{Interval: segment.IntervalAt(plan, 0, 7), Readings: segment.Readings{late}})
	sealed.disk.Write(records...)
	if got, _ := sealed.Peak(q, 800, 0, standing, carryOn); got.Peak.Value != 150 {
		t.Errorf("the peak is %+v", got.Peak)
	}
}
