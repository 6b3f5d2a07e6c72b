package ledger_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/latest"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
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
		q.CountUpTo, q.CountGaps = q.To, true
		q.EmptyAnswerIn(a)
		for _, s := range q.Subregions {
			_, _ = o.CountPart(a, q, s, sound, func() error { return nil })
		}
		gaps = len(a.Gaps) + a.Unlisted.InSheets()
		query.Abridge(o.Plan(), &q, a)
		bytes = len(join.AppendPacked(nil, a, nil))
	})
	run("latest", func() {
		q := o.Alarming()
		q.Values, q.From, q.CountUpTo, q.CountGaps, q.Latest = roster.AllValues, q.To.Add(-2*time.Minute), q.To, true, &query.Latest{Top: 20, ByPlace: true}
		q.EmptyAnswerIn(a)
		for _, s := range q.Subregions {
			_, _ = o.CountPart(a, q, s, sound, func() error { return nil })
		}
		_ = o.AppendLatest(a, q, func() error { return nil })
		query.Conclude(o.Plan(), api.Query{}, a)
		_, _ = latest.Merge(o.Plan(), &q, a)
	})
	feed := query.Feed{Choice: new(o.Alarming()).Choice(o.Plan())}
	run("round", func() {
		q := o.Alarming()
		q.Sheets = true
		a.Sheets = nil // the feed has kept them
		o.AppendParts(a, q)
		query.ConcludeRound(o.Plan(), api.Query{}, a, false)
		gaps = len(a.Gaps) + a.Unlisted.InSheets()
		feed.Confirm(feed.Begin(), a)
	})
}

// BenchmarkALoneStream is the ledger's and the feed's work for each label of everything alarming, with no outage.
func BenchmarkALoneStream(b *testing.B) {
	o, a := ledger.NewFlood(b, 200, 200), new(api.Answer)
	feed := query.Feed{Choice: new(o.Alarming()).Choice(o.Plan())}
	for b.Loop() {
		q := o.Alarming()
		q.Sheets, a.Sheets = true, nil
		o.AppendParts(a, q)
		feed.Confirm(feed.Begin(), a)
		b.StopTimer()
		o.Pass(query.AskEvery)
		b.StartTimer()
	}
}

// BenchmarkOutageBetweenProcesses is the work at each end for that shard's part of a gateway's round, but for the rows.
// Half a second passes between two rounds.
func BenchmarkOutageBetweenProcesses(b *testing.B) {
	for _, end := range []string{"shard", "gateway"} {
		b.Run(end, func(b *testing.B) { roundsBetweenProcesses(b, end) })
	}
}

func roundsBetweenProcesses(b *testing.B, timed string) {
	o, a := ledger.NewCutFlood(b, 200, 200), new(api.Answer)
	feed := query.Feed{Choice: new(o.Alarming()).Choice(o.Plan())}
	var reply []byte
	at := func(place string) {
		if b.StopTimer(); place == timed {
			b.StartTimer()
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		at("gateway")
		q, held := o.Alarming(), feed.GapSheets()
		q.Sheets, q.HeldGaps = true, sheet.MarksOfEach(held)

		at("neither") // the shard makes its views again for the first query, whichever that is
		o.AppendParts(a, q)
		at("shard")
		o.AppendParts(a, q)
		a.Sheets = nil
		query.Abridge(o.Plan(), &q, a)
		reply = packed.AppendAnswer(reply[:0], a)

		at("gateway")
		_, err := packed.ReadAnswer(reply, a)
		if err == nil {
			a.GapSheets, err = sheet.Restore(a.GapSheets, held)
		}
		if err != nil {
			b.Fatal(err)
		}
		query.ConcludeRound(o.Plan(), api.Query{}, a, false)
		feed.Confirm(feed.Begin(), a)

		at("neither")
		o.Pass(query.AskEvery)
		b.StartTimer()
	}
	b.ReportMetric(float64(len(reply)), "bytes")
}
