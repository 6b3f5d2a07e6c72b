package ledger_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

var trendDays = flag.Int("days", 30, "the length of BenchmarkLongTrend's history: 3650 take some minutes and 4 GB")

// BenchmarkLongTrend times monthly steps of 16 subregions on the real store, one after another. Each has
// two sensors, since such a trend reads only summaries, and those are of one size.
func BenchmarkLongTrend(b *testing.B) {
	config := roster.DefaultConfig(1e15, 16)
	config.Sensors = slices.Repeat([]int{2}, 16)
	plan, err := roster.NewPlan(config)
	if err != nil {
		b.Fatal(err)
	}
	d, err := pebbledisk.Open(b.TempDir(), pebbledisk.Options{Large: true, Fail: func(err error) { panic(err) }})
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	end := roster.Period(*trendDays) * 24 * plan.IntervalPeriods()
	now := plan.PeriodStart(end)
	l, _ := ledger.Open(now, plan, d, keys.Authority{}, roster.Span{Last: 15})
	for s := range 16 {
		for first := end - plan.IntervalPeriods(); first >= 0; first -= plan.IntervalPeriods() {
			seg := segment.Segment{Interval: segment.IntervalAt(plan, s, first)}
			for _, id := range plan.Members(s)[:2] {
				for period := seg.First; period <= seg.Last; period++ {
					seg.Readings = append(seg.Readings, segment.Reading{Slot: roster.Slot{Sensor: id, Period: period}, Value: roster.Value(480 + rand.IntN(30))})
				}
			}
			unsigned := codec.Assemble('S', &seg, make([]byte, 64))
			segment.Store{Disk: d}.Put(seg.IDOf(unsigned), unsigned)
			l.Adopt(seg.IDOf(unsigned))
			if first/plan.IntervalPeriods()%1000 == 0 {
				l.Checkpoint(now)
			}
		}
	}
	filled := b.Elapsed()
	l, _ = ledger.Open(now, plan, d, keys.Authority{}, roster.Span{Last: 15})
	b.Logf("adopted in %v, and opened in %v", filled, b.Elapsed()-filled)
	q := query.Query{Values: roster.AllValues, From: plan.Start - 1e6, To: now - 1e6, Watermark: now}
	for b.Loop() {
		for s := range 16 {
			trend, _ := l.Trend(q, query.Stepping{Periods: 86_400, Normal: plan.Scales[q.Kind].Normal}, s, ledger.Standing{Facts: availability.Sound()}, carryOn)
			count := 0
			for _, step := range trend.Steps {
				count += step.Count
			}
			if trend.Label != api.Complete || count != int(end) {
				b.Fatalf("it is %s, with %d readings", trend.Label, count)
			}
		}
	}
}
