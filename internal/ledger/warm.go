package ledger

import (
	"runtime"
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Most of a part's time goes on loads that miss the processor's cache, each of which needs the one before it:
// the shelf, then its excerpt, then a row. warm takes each of those steps for many excerpts in one short
// loop, so that their misses overlap. See journal/path-of-an-answer.md.

// warmParts is how many parts' excerpts stay in a core's cache until they are read.
const warmParts = 16

// warmBlocks is how many of a window's last blocks are loaded.
const warmBlocks = 3

// warm loads what the query's parts for some subregions are about to read. It changes nothing. The caller holds the lock.
func (l *Ledger) warm(q *query.Query, subregions []int) {
	if !q.Filter.IsZero() || q.Values.Min > q.Values.Max {
		return
	}
	_, place := l.bandsOf(q)
	last := max(0, l.lastPeriod(q)) / blockPeriods
	first := max(0, l.plan.PeriodAt(q.From)/blockPeriods, last-warmBlocks+1)
	excerpts, sum := make([]*blockExcerpt, 0, warmParts*warmBlocks), 0
	for _, s := range subregions {
		for block := first; block <= last; block++ {
			excerpts = append(excerpts, l.shelfOf(s, block*blockPeriods).places[place].Load())
		}
	}
	excerpts = slices.DeleteFunc(excerpts, func(e *blockExcerpt) bool { return e == nil })
	kept := make([]*cutting, 0, warmParts)
	for _, s := range subregions {
		if v := l.viewsOf(s, q.Kind).gaps.short.Load(); v != nil {
			sum, kept = sum+int(v.epoch)+len(v.excused), append(kept, v.cuttings.kept.Load())
		}
	}
	for _, c := range kept {
		if c != nil && len(c.cuts) > 0 {
			sum += int(c.periods.First) + int(c.cuts[0].Run+c.cuts[len(c.cuts)/2].Run+c.cuts[len(c.cuts)-1].Run)
		}
	}
	for _, e := range excerpts {
		sum += int(e.first) + len(e.Rows) + int(e.beganMillis) + int(e.before[blockPeriods])
	}
	for _, end := range [...]roster.Time{q.From, min(q.To, q.Watermark)} {
		period := l.plan.PeriodAt(end)
		share := float64(end.Sub(l.plan.PeriodStart(period))) / float64(l.plan.Period)
		for _, e := range excerpts {
			if i := period - e.first; 0 <= i && i < blockPeriods {
				if rs, at := e.rows[i], int(share*float64(len(e.rows[i]))); 0 <= at && at < len(rs) {
					sum += int(rs[max(0, at-4)] + rs[min(len(rs)-1, at+4)])
				}
			}
		}
	}
	for _, e := range excerpts {
		if n := len(e.Rows); n > 0 {
			sum += int(e.Rows[n/2].Time + e.Rows[n-1].Time)
		}
	}
	runtime.KeepAlive(sum)
}
