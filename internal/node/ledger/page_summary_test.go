package ledger

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/availability"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// filled returns a ledger in which every sensor has reported for a given number of periods, but for
// a share of readings that are only witnessed. One pressure reading in a hundred is above 80 kPa.
func filled(tb testing.TB, r *rand.Rand, subregions, sensors int, periods roster.Period, lost float64) *Ledger {
	tb.Helper()
	config := roster.DefaultConfig(0, subregions)
	for s := range config.Sensors {
		config.Sensors[s] = sensors
	}
	plan, err := roster.NewPlan(config)
	if err != nil {
		tb.Fatal(err)
	}
	l, err := Open(0, plan, disk.NewMemory(), keys.Authority{}, roster.Span{Last: subregions - 1})
	if err != nil {
		tb.Fatal(err)
	}
	for period := range periods {
		var all []Verified
		for id := range roster.SensorID(plan.Enrolled()) {
			t := reports(plan, r, roster.Slot{Sensor: id, Period: period})
			if r.Float64() < lost {
				t.Witnessed, t.HasReading = []report.Claim{t.Claim(plan)}, false
			}
			all = append(all, t)
		}
		l.Enter(plan.PeriodStart(period), all)
	}
	return l
}

func reports(plan *roster.Plan, r *rand.Rand, slot roster.Slot) Verified {
	home, _ := plan.Home(slot.Sensor)
	return Verified{Report: &report.Report{Header: report.Header{Slot: slot, Subregion: home, HasReading: true, Value: roster.Value(r.IntN(405) * 2)}}}
}

func TestPageSummariesChangeNoAnswer(t *testing.T) {
	const periods = pageSummaryPeriods + 20
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(t, r, 2, 80, periods, 0.002)
	end, summarised := l.plan.PeriodStart(periods), 0
	for range 3000 {
		// A late reading, a second version of one, or proof that one was withheld.
		late := reports(l.plan, r, roster.Slot{Sensor: roster.SensorID(r.IntN(160)), Period: roster.Period(r.IntN(periods))})
		switch r.IntN(100) {
		case 0:
			l.Enter(end, []Verified{late})
		case 1:
			l.Withhold(&late.Header, signedlog.Head{})
		}
		instant := func() roster.Time {
			return l.plan.PeriodStart(roster.Period(r.IntN(periods))).Add([]time.Duration{0, -time.Millisecond, time.Millisecond, 7 * time.Second}[r.IntN(4)])
		}
		q := query.Query{Kind: roster.Kind(r.IntN(2)), Values: roster.Range{Min: roster.Value(400 + r.IntN(420)), Max: roster.Value(700 + r.IntN(200))},
			From: instant(), To: instant(), Watermark: instant()}
		s := r.IntN(2)
		if sum := l.pageSummaryOf(s, q.Kind, l.plan.PeriodAt(max(0, q.From))+1); sum.valid && q.Values.Min > sum.cut {
			summarised++
		}
		var with, without api.Answer
		l.AppendPart(&with, q, s, Standing{Facts: availability.Sound()})
		pageSummaries := l.subregion(s).pageSummaries
		clear(l.subregion(s).pageSummaries[:])
		l.AppendPart(&without, q, s, Standing{Facts: availability.Sound()})
		l.subregion(s).pageSummaries = pageSummaries
		if !reflect.DeepEqual(with, without) {
			t.Fatalf("%+v: %d rows and %+v with page summaries, %d and %+v without", q, len(with.Readings), with.Subregions, len(without.Readings), without.Subregions)
		}
	}
	if summarised < 500 {
		t.Errorf("only %d queries could use a page summary", summarised)
	}
}

// BenchmarkAnswer is 16 subregions of the full network over ten minutes.
func BenchmarkAnswer(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	l := filled(b, r, 200, 200, 30, 0)
	now := l.plan.PeriodStart(30).Add(-7 * time.Second)
	for name, above := range map[string]roster.Value{"example": 800, "flood": 566} {
		b.Run(name, func(b *testing.B) {
			q := query.Query{Values: roster.Range{Min: above + 1, Max: roster.MaxValue}, From: now.Add(-10 * time.Minute), To: now, Watermark: now.Add(-l.plan.Lag)}
			var a api.Answer
			for b.Loop() {
				a.Subregions, a.Readings = a.Subregions[:0], a.Readings[:0]
				for first, i := r.IntN(184), 0; i < 16; i++ {
					l.AppendPart(&a, q, first+i, Standing{Facts: availability.Sound()})
				}
			}
			b.ReportMetric(float64(len(a.Readings)), "rows")
		})
	}
}
