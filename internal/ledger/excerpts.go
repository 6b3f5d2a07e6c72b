package ledger

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// A crowd asks about the same few minutes with much the same bounds. So the first query to
// read a block of recent periods leaves an excerpt of it: every row in the bands that its range
// touches. Later queries in those bands pick their rows from that, whatever their exact bounds
// and windows, and read a page only to count its rows at a window's end, or for its notes.
// In a flood most of a page's rows are wanted, so the excerpt has no copy of them, and only says where the pages are.
//
// Invariant: an excerpt is on a shelf only while its pages are as they were when it was made.
// Readers add excerpts under the read lock, and the writer drops them before it changes a page.

const (
	blockPeriods = 16
	// shelvedBlocks cover Recent at the usual period.
	shelvedBlocks = 12
	// A block has so many places for excerpts of each kind. Ranges of bands share most of them.
	// All values, which consoles ask about all the time, have one of their own, and so have a series' sums.
	bandPlaces, allValuesPlace, sumsPlace, shelfPlaces = 16, 16, 17, 18

	// A query of fewer periods is cheap anyway, and makes no excerpt.
	fewestPeriods = 3
	// An excerpt that would have over mostRows is dense. Picking rows from its pages then takes a fraction of the time that sending them does.
	mostRows = 256

	// No excerpt is made once they take allExcerptBytes.
	allExcerptBytes = 48 << 20
)

// shelf holds the excerpts of one block.
type shelf struct {
	// mu keeps the count of bytes exact while several readers change the shelf.
	mu sync.Mutex
	// filled is set if any place may be.
	filled bool
	places [roster.Kinds * shelfPlaces]atomic.Pointer[blockExcerpt]
}

// blockExcerpt is what a query needs of one kind in the periods of a block.
type blockExcerpt struct {
	// first begins the block. The periods after last were still to come, and are left out.
	first, last roster.Period
	values      roster.Range
	// used is set if a query has read it since the last checkpoint.
	used atomic.Bool
	// noted lists the pages with notes or conflicts, by their place in the block.
	noted []uint8
	// Run has the rows whose values are in range, unless the excerpt is dense. The block began at beganMillis.
	excerpt.Run
	spelling    *excerpt.Spelling
	dense       bool
	beganMillis int64

	// before[i] counts all the rows in the first i pages.
	before [blockPeriods + 1]int32
	// The rest are the ledger's own, and may be read only under its lock.
	rows  [blockPeriods]rows
	pages [blockPeriods]*page
	// tallies sums up each page's rows in range, once a query has counted them.
	tallies [blockPeriods]pageTally
	// sums is set in an excerpt for series, whose values are noValues.
	sums *[blockPeriods]summedPeriod
}

func (e *blockExcerpt) bytes() int64 {
	if e == nil {
		return 0
	}
	const emptyBytes, sumsBytes = 900, 2000
	if e.sums != nil {
		return emptyBytes + sumsBytes
	}
	return emptyBytes + int64(len(e.Rows))*excerpt.RowBytes + int64(e.spelling.Bytes())
}

// shelve puts an excerpt in its place. The caller holds the read lock.
func (l *Ledger) shelve(sh *shelf, place int, e *blockExcerpt) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.filled = true
	l.excerptBytes.Add(e.bytes() - sh.places[place].Swap(e).bytes())
}

func (l *Ledger) shelfOf(s int, period roster.Period) *shelf {
	return &l.subregion(s).shelves[ringPlace(period)]
}

// bandsOf returns the values of the bands that a query touches, and their place on a shelf.
func (l *Ledger) bandsOf(q *query.Query) (_ roster.Range, place int) {
	scale := &l.plan.Scales[q.Kind]
	low, high := scale.Band(q.Values.Min), scale.Band(q.Values.Max)
	values, place := roster.Range{Min: scale.Range(low).Min, Max: scale.Range(high).Max}, (int(low)+int(high))%bandPlaces
	if values == roster.AllValues {
		place = allValuesPlace
	}
	return values, int(q.Kind)*shelfPlaces + place
}

// dropExcerpts withdraws those of a page that is about to change. The caller holds the write lock.
func (l *Ledger) dropExcerpts(s int, period roster.Period) {
	for kind := range roster.Kinds {
		l.subregion(s).ratings[kind].drop(l.plan, period)
	}
	l.dropFrom(l.shelfOf(s, period), func(e *blockExcerpt) bool { return e.first/blockPeriods == period/blockPeriods })
}

// dropUnusedExcerpts frees those that no query has read since the last call. The caller holds the write lock.
func (l *Ledger) dropUnusedExcerpts() {
	for i := range l.subregions {
		for kind := range roster.Kinds {
			l.excerptBytes.Add(-l.subregions[i].ratings[kind].dropUnusedSteps())
		}
		for j := range l.subregions[i].shelves {
			l.dropFrom(&l.subregions[i].shelves[j], func(e *blockExcerpt) bool { return !e.used.Swap(false) })
		}
	}
}

func (l *Ledger) dropFrom(sh *shelf, drop func(*blockExcerpt) bool) {
	if !sh.filled {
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
	sh.filled = left
}

// shelving is what a query needs of the shelves. It is the same for all its parts.
type shelving struct {
	// summed is set for a series.
	summed bool
	// known is set once the next four are.
	known, usable bool
	// newest is the last block that may be shelved.
	newest roster.Period
	values roster.Range
	place  int
	// These go by a block's place in the ring. found are the excerpts that hasExcerpts has just seen.
	spans [shelvedBlocks]blockSpan
	found [shelvedBlocks]*blockExcerpt
}

// blockSpan is where a query's window lies in some periods of a block.
type blockSpan struct {
	// Those end just before end, which is 0 until the rest is known.
	first, end          roster.Period
	from, accounted, to mark
}

// mark is a time in a block.
type mark struct {
	// millis is since the block began, or -1. pages have ended by then, and within is since the next one began, or -1.
	millis, pages, within int32
}

func (t *partBuilder) shelves() *shelving {
	sh, plan := &t.shelving, t.ledger.plan
	if sh.known {
		return sh
	}
	sh.known = true
	if !t.Filter.IsZero() || t.Values.Min > t.Values.Max {
		return sh
	}
	sh.usable, sh.newest = true, max(0, plan.PeriodAt(t.Watermark))/blockPeriods+1
	if sh.values, sh.place = t.ledger.bandsOf(&t.Query); sh.summed {
		sh.values, sh.place = noValues, int(t.Kind)*shelfPlaces+sumsPlace
	}
	return sh
}

// mayBeShelved reports whether the query can use an excerpt from a period on.
func (t *partBuilder) mayBeShelved(period roster.Period) bool {
	sh, block := t.shelves(), period/blockPeriods
	return sh.usable && block <= sh.newest && block > sh.newest-shelvedBlocks && block*blockPeriods >= t.ledger.floor
}

// inBlock returns those of some periods that are in the first one's block.
func inBlock(periods run) run {
	return run{periods.First, min(periods.Last, periods.First/blockPeriods*blockPeriods+blockPeriods-1)}
}

func ringPlace(period roster.Period) uint64 { return uint64(period) / blockPeriods % shelvedBlocks }

// hasExcerpts reports whether readExcerpts will read all of some periods, if it follows under the same hold of the lock.
func (t *partBuilder) hasExcerpts(periods run) bool {
	for ; !periods.empty(); periods.First = inBlock(periods).Last + 1 {
		if !t.mayBeShelved(periods.First) {
			return false
		}
		e := t.shelved(inBlock(periods))
		if t.shelving.found[ringPlace(periods.First)] = e; e == nil { // another reader may take its place on the shelf
			return false
		}
	}
	return true
}

// shelved returns the excerpt that has some periods of a block, or nil.
func (t *partBuilder) shelved(periods run) *blockExcerpt {
	e := t.ledger.shelfOf(t.part.Subregion, periods.First).places[t.shelving.place].Load()
	if e == nil || e.first != periods.First/blockPeriods*blockPeriods || e.last < periods.Last || e.values != t.shelving.values {
		return nil
	}
	return e
}

// readExcerpts does what readPage would for the periods from the first on, for as
// long as they have excerpts. It returns the period after those.
func (t *partBuilder) readExcerpts(periods run) (next roster.Period) {
	for next = periods.First; next <= periods.Last && t.mayBeShelved(next); {
		some := inBlock(run{next, periods.Last})
		e := t.excerptOf(some)
		if e == nil {
			break
		}
		t.readExcerpt(e, some)
		next = some.Last + 1
	}
	return next
}

// excerptOf finds or makes the excerpt that has some periods of a block. It returns nil if one would not be worth making.
func (t *partBuilder) excerptOf(periods run) *blockExcerpt {
	wanted, first := &t.shelving, periods.First/blockPeriods*blockPeriods
	e := wanted.found[ringPlace(first)]
	if e == nil {
		e = t.shelved(periods)
	}
	if e == nil {
		e = t.makeExcerpt(first, max(periods.Last, min(first+blockPeriods-1, t.ledger.plan.PeriodAt(t.Watermark))), wanted.values)
		if e == nil {
			return nil
		}
		t.ledger.shelve(t.ledger.shelfOf(t.part.Subregion, first), wanted.place, e)
	}
	if !e.used.Load() { // a store would take the line from every other core's cache
		e.used.Store(true)
	}
	return e
}

// makeExcerpt returns nil if one would not be worth its time or memory.
func (t *partBuilder) makeExcerpt(first, last roster.Period, values roster.Range) *blockExcerpt {
	l := t.ledger
	if l.excerptBytes.Load() > allExcerptBytes ||
		l.plan.PeriodAt(t.To)-l.plan.PeriodAt(t.From)+1 < fewestPeriods || first+blockPeriods <= l.firstRecent(t.Watermark) {
		return nil
	}
	e, s := &blockExcerpt{first: first, last: last, values: values}, t.part.Subregion
	e.Places, e.beganMillis = l.subregion(s).places, l.plan.PeriodStart(first).Millis()
	found := t.found[:0]
	for i := range e.pages {
		p := &emptyPage
		if period := first + roster.Period(i); period <= last {
			p = l.read(s, period)
		}
		e.pages[i], e.rows[i], e.before[i+1] = p, p.Rows[t.Kind], e.before[i]+int32(len(p.Rows[t.Kind]))
		if len(p.Notes)+len(p.Conflicts) > 0 {
			e.noted = append(e.noted, uint8(i))
		}
		startMillis := e.beganMillis + int64(i)*l.plan.Period.Milliseconds()
		if len(found) <= mostRows {
			found = slices.Grow(found, len(e.rows[i]))
			found = found[:len(found)+copyMatching(found[len(found):cap(found)], e.rows[i], startMillis, values)]
		}
	}
	if t.found, e.dense = found, len(found) > mostRows; !e.dense {
		e.Rows = slices.Clone(found)
		e.spelling = excerpt.SpellingOf(e.Run)
	}
	if t.shelving.summed {
		l.sumPeriods(e, t.Kind)
	}
	return e
}

// readExcerpt reads some of a block's periods.
func (t *partBuilder) readExcerpt(e *blockExcerpt, periods run) {
	plan, span := t.ledger.plan, t.spanOf(periods)
	if span.from.millis < span.accounted.millis {
		t.part.Delivered += t.rowsUpTo(e, span.accounted) - t.rowsUpTo(e, span.from)
	}
	if e.dense {
		t.appendDense(e, span)
	} else if first, end := e.upTo(span.from), e.upTo(span.to); first < end {
		t.appendRun(e, first, end)
	}
	for _, i := range e.noted {
		if period := e.first + roster.Period(i); periods.First <= period && period <= periods.Last {
			t.readNotes(e.pages[i], e.rows[i], plan.PeriodStart(period))
		}
	}
}

// appendDense appends the wanted rows of a span from the block's pages.
func (t *partBuilder) appendDense(e *blockExcerpt, span *blockSpan) {
	first, end, period := t.rowsUpTo(e, span.from), t.rowsUpTo(e, span.to), t.ledger.plan.Period.Milliseconds()
	for i := span.from.pages; i < blockPeriods && int(e.before[i]) < end; i++ {
		rs, before := e.rows[i], int(e.before[i])
		startMillis := e.beganMillis + int64(i)*period
		switch from, to := max(0, first-before), min(len(rs), end-before); {
		case from >= to:
		case to-from == len(rs) && t.Values == e.values && t.countsAllBefore(startMillis+period):
			t.matches.Add(e.tallies[i].of(rs, startMillis, e.values))
		default:
			t.appendRows(rs[from:to], startMillis)
		}
	}
}

// appendRun appends those of an excerpt's rows from first up to end whose values are wanted.
func (t *partBuilder) appendRun(e *blockExcerpt, first, end int) {
	if t.shared != nil && e.spelling != nil {
		t.shared.AddSpelt(e.spelling, first, end, t.Values)
		return
	}
	run := excerpt.Run{Places: e.Places, Rows: e.Rows[first:end]}
	if t.shared != nil {
		t.shared.Add(run, t.Values)
		return
	}
	for _, r := range run.Rows {
		switch {
		case !t.Values.Contains(r.Value):
		case t.countsAllBefore(int64(r.Time) + 1):
			t.matches.Add(Matches{1, r.Value, r.Value, r.Time})
		default:
			t.answer.Readings = append(t.answer.Readings, run.Reading(r))
		}
	}
}

func (t *partBuilder) spanOf(periods run) *blockSpan {
	span := &t.shelving.spans[ringPlace(periods.First)]
	if span.first == periods.First && span.end == periods.Last+1 {
		return span
	}
	plan := t.ledger.plan
	start, period := plan.PeriodStart(periods.First/blockPeriods*blockPeriods), int32(plan.Period.Milliseconds())
	markOf := func(at roster.Time) mark {
		if at < start {
			return mark{-1, 0, -1}
		}
		millis := int32(min(at.Sub(start), blockPeriods*plan.Period).Milliseconds())
		return mark{millis, (millis + 1) / period, (millis+1)%period - 1}
	}
	from, to := max(t.From, plan.PeriodStart(periods.First)-1), min(t.To, plan.PeriodStart(periods.Last+1)-1)
	*span = blockSpan{periods.First, periods.Last + 1, markOf(from), markOf(min(to, t.Watermark)), markOf(to)}
	return span
}

// rowsUpTo counts all the block's rows that were taken at or before a mark.
func (t *partBuilder) rowsUpTo(e *blockExcerpt, m mark) int {
	if m.pages == blockPeriods || m.within < 0 {
		return int(e.before[m.pages])
	}
	return int(e.before[m.pages]) + t.upToMillis(e.rows[m.pages], int64(m.within))
}

// upTo counts the excerpt's rows that were taken at or before a mark.
func (e *blockExcerpt) upTo(m mark) int {
	rs, at := e.Rows, api.Time(e.beganMillis+int64(m.millis))
	switch {
	case m.millis < 0 || len(rs) == 0:
		return 0
	case m.pages == blockPeriods || rs[len(rs)-1].Time <= at:
		return len(rs)
	}
	return sort.Search(len(rs), func(i int) bool { return rs[i].Time > at })
}
