package ledger_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
)

var sound = ledger.Standing{Facts: availability.Sound()}

// BenchmarkOutage is a shard's work for one query, while its sensors report.
func BenchmarkOutage(b *testing.B) {
	o, a := ledger.NewCutFlood(b, 200, 200), new(api.Answer)
	var bytes, gaps int
	run := func(name string, ask func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for bytes = 0; b.Loop(); {
				ask()
				a.Gaps = excerpt.FreeGaps(a.Gaps)
				b.StopTimer()
				o.Pass(15 * time.Millisecond)
				b.StartTimer()
			}
			b.ReportMetric(float64(gaps), "gaps")
			b.ReportMetric(float64(bytes), "bytes")
		})
	}
	run("overview for a gateway", func() {
		q := o.Alarming()
		q.CountUpTo = q.To
		q.EmptyAnswerIn(a)
		for _, s := range q.Subregions {
			_, _ = o.CountPart(a, q, s, sound, func() error { return nil })
		}
		gaps = len(a.Gaps)
		query.Unlist(o.Plan(), &q, a)
		bytes = len(join.AppendPacked(nil, a, nil))
	})
	feed := query.Feed{Choice: new(o.Alarming()).Choice(o.Plan())}
	run("round", func() {
		q := o.Alarming()
		q.Sheets = true
		q.EmptyAnswerIn(a)
		a.Sheets = nil
		for _, s := range q.Subregions {
			o.AppendPart(a, q, s, sound)
		}
		query.ConcludeRound(o.Plan(), api.Query{}, a, false)
		gaps = len(a.Gaps)
		feed.Confirm(feed.Begin(), a)
	})
}
