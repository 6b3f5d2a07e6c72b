package past

import (
	"context"
	"slices"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// batchSpan is about how long a running storage node gathers reports.
const batchSpan = time.Second

// Extend writes more of the past, up to a later time.
func (w *Writer) Extend(ctx context.Context, until roster.Time) error {
	return w.log(ctx, until, func(int) {})
}

// log appends the reports that were taken before a time to each copy of each subregion's log. progress is as for seal.
func (w *Writer) log(ctx context.Context, until roster.Time, progress func(periods int)) error {
	from := w.logged
	w.logged = until
	return inParallel(ctx, len(w.logs), func(s int) {
		survey, ring := w.Survey(roster.Span{First: s, Last: s}), w.Authority.Ring()
		for p := w.plan.PeriodAt(from); p <= w.plan.PeriodAt(until) && ctx.Err() == nil; p++ {
			w.logReports(s, ring, slices.DeleteFunc(survey.InOrder(p, p), func(r Reading) bool {
				return w.plan.TimeOf(r.Slot) < from || w.plan.TimeOf(r.Slot) >= until
			}))
			progress(1)
		}
	})
}

// logReports has each report witness those just before it.
func (w *Writer) logReports(s int, ring *keys.Ring, readings []Reading) {
	var entries [][]byte
	var opened roster.Time
	for i, r := range readings {
		sealed := report.Report{Header: r.Header}
		for _, earlier := range w.overheard[s] {
			if earlier.Sensor != r.Sensor && earlier.Period >= r.Period-1 && (w.plan.Encoding == roster.EncodingPlain || !sealed.Block.Aggregate(w.plan, &r.Header, earlier)) {
				sealed.Block.Plain = append(sealed.Block.Plain, earlier)
			}
		}
		overheard := append(w.overheard[s], r.Claim(w.plan).Digest(ring.For(r.Sensor)))
		w.overheard[s] = overheard[max(0, len(overheard)-w.plan.Witnesses):]
		if len(entries) == 0 {
			opened = w.plan.TimeOf(r.Slot)
		}
		entries = append(entries, sealed.Encode(w.plan, ring.For(r.Sensor)))
		if i+1 == len(readings) || w.plan.TimeOf(readings[i+1].Slot).Sub(opened) > batchSpan || len(entries) == signedlog.MaxEntries {
			appendTo(w.logs[s], w.Keys[s].Signer, author, entries...)
			entries = nil
		}
	}
}
