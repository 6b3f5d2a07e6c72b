package ledger

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/node/excerpt"
	"example.com/levee/internal/proto/roster"
)

// A crowd asks about the same few minutes with much the same bounds. So the first query to
// read a block of recent periods leaves an excerpt of it: every row in the bands that its range
// touches. Later queries in those bands pick their rows from that, whatever their exact bounds
// and windows, and read a page only to count its rows at a window's end, or for its notes.
//
// Invariant: an excerpt is on a shelf only while its pages are as they were when it was made.
// Readers add excerpts under the read lock, and the writer drops them before it changes a page.

const (
	blockPeriods = 16
	// shelvedBlocks cover Recent at the usual period.
	shelvedBlocks = 12
	// shelfPlaces is how many ranges of bands a block can have excerpts for, for each kind.
	shelfPlaces = 16

	// A query of fewer periods, or one that already has more rows, makes no excerpt: the
	// first is cheap anyway, and the second is an export that no one else is likely to want.
	fewestPeriods = 3
	mostRows      = 50_000

	// Beyond largeExcerptBytes only small excerpts are made, so that large
	// answers cannot slow the usual ones. Beyond allExcerptBytes none are.
	largeExcerptBytes = 44 << 20
	allExcerptBytes   = 52 << 20
	smallExcerptRows  = 128
)

// shelf holds the excerpts of one block.
type shelf struct {
	// filled is set if any place may be.
	filled atomic.Bool
	places [roster.Kinds * shelfPlaces]atomic.Pointer[blockExcerpt]
}

// blockExcerpt is what a query needs of one kind in the periods of a block.
type blockExcerpt struct {
	// first begins the block. The periods after last were still to come, and are left out.
	first, last roster.Period
	values      roster.Range
	// used is set if a query has read it since the last checkpoint.
	used atomic.Bool
	// marks has one entry for each of the Readings, so that choosing them reads little memory.
	marks []mark
	// noted lists the pages with notes or conflicts, by their place in the block.
	noted []uint8
	excerpt.Excerpt

	// before[i] counts all the rows in the first i pages.
	before [blockPeriods + 1]int32
	// The rest are the ledger's own, and may be read only under its lock.
	rows  [blockPeriods]rows
	pages [blockPeriods]*page
}

type mark struct {
	// millis is the time since the block began.
	millis int32
	value  roster.Value
}

func (e *blockExcerpt) bytes() int64 {
	if e == nil {
		return 0
	}
	const emptyBytes = 800
	return emptyBytes + int64(len(e.marks))*excerpt.RowBytes
}

func (l *Ledger) shelfOf(s int, period roster.Period) *shelf {
	return &l.subregion(s).shelves[period/blockPeriods%shelvedBlocks]
}

// dropExcerpts withdraws those of a page that is about to change. The caller holds the write lock.
func (l *Ledger) dropExcerpts(s int, period roster.Period) {
	l.dropFrom(l.shelfOf(s, period), func(e *blockExcerpt) bool { return e.first/blockPeriods == period/blockPeriods })
}

// dropUnusedExcerpts frees those that no query has read since the last call. The caller holds the write lock.
func (l *Ledger) dropUnusedExcerpts() {
	for i := range l.subregions {
		for j := range l.subregions[i].shelves {
			l.dropFrom(&l.subregions[i].shelves[j], func(e *blockExcerpt) bool { return !e.used.Swap(false) })
		}
	}
}

func (l *Ledger) dropFrom(sh *shelf, drop func(*blockExcerpt) bool) {
	if !sh.filled.Load() {
		return
	}
	left := false
	for i := range sh.places {
		if e := sh.places[i].Load(); e != nil && drop(e) {
			sh.places[i].Store(nil)
			l.excerptBytes.Add(-e.bytes())
		} else if e != nil {
			left = true
		}
	}
	sh.filled.Store(left)
}

// readExcerpts does what readPage would for the periods from the first on, for as
// long as they have excerpts. It returns the period after those.
func (t *partBuilder) readExcerpts(periods run) (next roster.Period) {
	next = periods.First
	if !t.Filter.IsZero() || t.Values.Min > t.Values.Max {
		return next
	}
	plan := t.ledger.plan
	scale, newest := &plan.Scales[t.Kind], max(0, plan.PeriodAt(t.Watermark))/blockPeriods+1
	low, high := scale.Band(t.Values.Min), scale.Band(t.Values.Max)
	values, place := roster.Range{Min: scale.Range(low).Min, Max: scale.Range(high).Max}, int(t.Kind)*shelfPlaces+(int(low)+int(high))%shelfPlaces
	for next <= periods.Last {
		block := next / blockPeriods
		first := block * blockPeriods
		if block > newest || block <= newest-shelvedBlocks || first < t.ledger.floor {
			break
		}
		sh := t.ledger.shelfOf(t.part.Subregion, first)
		e, last := sh.places[place].Load(), min(periods.Last, first+blockPeriods-1)
		if e == nil || e.first != first || e.last < last || e.values != values {
			e = t.makeExcerpt(first, max(last, min(first+blockPeriods-1, plan.PeriodAt(t.Watermark))), values)
			if e == nil {
				break
			}
			sh.filled.Store(true)
			t.ledger.excerptBytes.Add(e.bytes() - sh.places[place].Swap(e).bytes())
		}
		t.readExcerpt(e, run{next, last})
		next = last + 1
	}
	return next
}

// makeExcerpt returns nil if one would not be worth its time or memory.
func (t *partBuilder) makeExcerpt(first, last roster.Period, values roster.Range) *blockExcerpt {
	l, taken := t.ledger, t.ledger.excerptBytes.Load()
	if taken > allExcerptBytes || len(t.answer.Readings)+t.shared.Len() > mostRows ||
		l.plan.PeriodAt(t.To)-l.plan.PeriodAt(t.From)+1 < fewestPeriods || first+blockPeriods <= l.firstRecent(t.Watermark) {
		return nil
	}
	e := &blockExcerpt{first: first, last: last, values: values}
	var ends [blockPeriods]int
	matches := make(rows, 0, smallExcerptRows)
	for i := range e.pages {
		p := &emptyPage
		if period := first + roster.Period(i); period <= last {
			p = l.read(t.part.Subregion, period)
		}
		e.pages[i], e.rows[i], e.before[i+1] = p, p.Rows[t.Kind], e.before[i]+int32(len(p.Rows[t.Kind]))
		if len(p.Notes)+len(p.Conflicts) > 0 {
			e.noted = append(e.noted, uint8(i))
		}
		for r := range matching(e.rows[i], values) {
			matches = append(matches, r)
		}
		ends[i] = len(matches)
		if len(matches) > smallExcerptRows && taken > largeExcerptBytes {
			return nil
		}
	}
	e.marks, e.Readings = slices.Grow(e.marks, len(matches)), slices.Grow(e.Readings, len(matches))
	began := l.plan.PeriodStart(first).Millis()
	for i, end := range ends {
		start := l.plan.PeriodStart(first + roster.Period(i)).Millis()
		for _, r := range matches[len(e.marks):end] {
			e.marks, e.Readings = append(e.marks, mark{int32(start - began + r.key().millis()), r.value()}), append(e.Readings, t.reading(r, start))
		}
	}
	return e
}

// readExcerpt reads some of a block's periods.
func (t *partBuilder) readExcerpt(e *blockExcerpt, periods run) {
	if !e.used.Load() { // a store would take the line from every other core's cache
		e.used.Store(true)
	}
	plan := t.ledger.plan
	start := plan.PeriodStart(e.first)
	from, to := max(t.From, plan.PeriodStart(periods.First)-1), min(t.To, plan.PeriodStart(periods.Last+1)-1)
	if accounted := min(to, t.Watermark); from < accounted {
		t.part.Delivered += t.rowsUpTo(e, start, accounted) - t.rowsUpTo(e, start, from)
	}
	first, end := e.marksUpTo(from.Sub(start)), e.marksUpTo(to.Sub(start))
	for i := first; i < end && t.Values != e.values; i++ {
		if !t.Values.Contains(e.marks[i].value) {
			t.share(e, first, i)
			first = i + 1
		}
	}
	t.share(e, first, end)
	for _, i := range e.noted {
		if period := e.first + roster.Period(i); periods.First <= period && period <= periods.Last {
			t.readNotes(e.pages[i], e.rows[i], plan.PeriodStart(period))
		}
	}
}

func (t *partBuilder) share(e *blockExcerpt, first, end int) {
	switch {
	case first >= end:
	case t.shared == nil:
		t.answer.Readings = append(t.answer.Readings, e.Readings[first:end]...)
	default:
		t.shared.Add(excerpt.Run{Excerpt: &e.Excerpt, First: int32(first), End: int32(end)})
	}
}

// rowsUpTo counts all the block's rows that were taken at or before limit.
func (t *partBuilder) rowsUpTo(e *blockExcerpt, start, limit roster.Time) int {
	period := t.ledger.plan.Period
	whole := min(blockPeriods, (limit+1).Sub(start)/period)
	start = start.Add(whole * period)
	if whole == blockPeriods || limit < start {
		return int(e.before[whole])
	}
	return int(e.before[whole]) + t.upTo(e.rows[whole], start, limit)
}

// marksUpTo counts the readings that were taken at most so long after the block began.
func (e *blockExcerpt) marksUpTo(since time.Duration) int {
	if since < 0 {
		return 0
	}
	millis, end := since.Milliseconds(), len(e.marks)
	if end > 0 && int64(e.marks[end-1].millis) > millis {
		end, _ = slices.BinarySearchFunc(e.marks, int32(millis)+1, func(m mark, millis int32) int { return int(m.millis - millis) })
	}
	return end
}
