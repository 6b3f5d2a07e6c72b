package ledger

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/export"
)

// BenchmarkAnswer is 16 subregions of the full network over ten minutes, from the watermark to the JSON.
func BenchmarkAnswer(b *testing.B) {
	none := func(roster.Slot) bool { return false }
	for _, c := range []struct {
		name              string
		above             roster.Value
		silent, witnessed func(roster.Slot) bool
	}{
		{"example", 800, none, none},
		{"within a band", 780, none, none},
		{"flood", 566, none, none},
		{"surge", 40, none, none},
		{"dead", 800, func(s roster.Slot) bool { return s.Sensor%23 == 0 && s.Period > roster.Period(s.Sensor%17) }, none},
		{"witnessed", 800, none, func(s roster.Slot) bool { return (int(s.Sensor)+7*int(s.Period))%163 == 0 }},
		{"outage", 800, func(s roster.Slot) bool { return s.Period > 3 }, func(s roster.Slot) bool { return s.Sensor%10 == 0 && (int(s.Sensor/10)+int(s.Period))%4 == 0 }},
		{"carried flood", 800, func(s roster.Slot) bool { return s.Period > 3 }, func(s roster.Slot) bool { return s.Sensor%3 == 0 }},
	} {
		b.Run(c.name, func(b *testing.B) {
			r := rand.New(rand.NewPCG(1, 2))
			l := filled(b, r, 200, 200, 0, 0)
			for period := range roster.Period(30) {
				var all []Verified
				for id := range roster.SensorID(l.plan.Enrolled()) {
					t := reports(l.plan, r, roster.Slot{Sensor: id, Period: period})
					if c.witnessed(t.Slot) {
						t.Value = 900
						t.Witnessed, t.HasReading = []report.Claim{t.Claim(l.plan)}, false
					}
					if !c.silent(t.Slot) {
						all = append(all, t)
					} else if c.witnessed(t.Slot) {
						l.EnterCarried([]report.Digest{{Claim: t.Witnessed[0]}})
					}
				}
				l.Enter(all)
			}
			now := l.plan.PeriodStart(30).Add(-7 * time.Second)
			q := query.Query{Values: roster.Range{Min: c.above + 1, Max: roster.MaxValue}, From: now.Add(-10 * time.Minute), To: now}
			a, shared, text := new(api.Answer), &excerpt.List{TakesSilences: true}, []byte(nil)
			all := api.Span(0, 199)
			for b.Loop() {
				q.Subregions, q.Watermark = all[r.IntN(184):][:16], now.Add(-l.plan.Lag)
				q.Watermark = max(q.Watermark, l.AccountedFor(&q, now, q.Subregions...))
				q.EmptyAnswerIn(a)
				shared.Reset()
				appendAll(l, a, shared, q)
				query.ConcludeSharing(l.plan, api.Query{Kind: "moisture"}, a, shared)
				text, _ = export.SharingFormats["json"].Append(text[:0], a, shared, nil)
			}
			b.ReportMetric(float64(len(a.Gaps)+len(shared.Cuts())), "gaps")
			b.ReportMetric(float64(len(text)), "bytes")
		})
	}
}
