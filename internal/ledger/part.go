package ledger

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// chunkPeriods is how many periods a query reads each time it takes the lock. Within a chunk
// each slot is seen in exactly one state. Between chunks the writer can run.
const chunkPeriods = 128

// partBuilder gathers one subregion's part of an answer.
type partBuilder struct {
	// places is made anew each time that the lock is taken.
	places locator
	ledger *Ledger
	query.Query
	Standing
	answer *api.Answer
	// shared is the rows that follow answer.Readings. If it is nil, all rows are copied there.
	shared *excerpt.List
	part   api.Part
	// matches is set if the rows are only counted.
	matches *Matches
	// rowsOnly leaves the notes unread.
	rowsOnly bool
	ahead    prefetcher

	shelving shelving

	findings
	// excused are the silences of retired sensors.
	excused []silence
	// whole is set if the present chunk is the part's only one.
	whole bool
	silentGaps
	// found is scratch space for the rows of an excerpt.
	found []excerpt.Row
	naming
}

// findings are one part's.
type findings struct {
	// Its entries begin at these in the answer's lists.
	firstGap, firstPending int
	// gaps and withheld count the missing and the withheld readings that may be in range, up
	// to the watermark. Silent slots are counted in part.
	gaps, withheld int
	// equivocator is a sensor that gave two versions of a slot in the window.
	equivocator *roster.SensorID
}

// AppendPart adds subregion s, which the ledger must own, to an answer.
func (l *Ledger) AppendPart(a *api.Answer, q query.Query, s int, standing Standing) {
	_ = l.AppendLongPart(a, nil, q, s, standing, func() error { return nil })
}

var partBuilders = sync.Pool{New: func() any { return new(partBuilder) }}

// AppendLongPart is AppendPart for a part that may be too much to do at once. It calls
// between after each chunk, without the lock. If that fails, the answer is of no use.
// Unless shared is nil, the answer's rows are a.Readings and then those of shared.
func (l *Ledger) AppendLongPart(a *api.Answer, shared *excerpt.List, q query.Query, s int, standing Standing, between func() error) error {
	return l.appendPart(a, shared, nil, q, s, standing, between)
}

func (l *Ledger) appendPart(a *api.Answer, shared *excerpt.List, matches *Matches, q query.Query, s int, standing Standing, between func() error) error {
	t := l.takeBuilder(a, shared, &q)
	defer t.putBack()
	t.matches, t.Standing = matches, standing
	t.begin(s)
	last := l.lastPeriod(&q)
	for first := max(0, l.plan.PeriodAt(q.From)); first <= last; {
		first = t.readChunk(run{first, last})
		if err := between(); err != nil {
			return err
		}
	}
	t.finish()
	return nil
}

func (l *Ledger) takeBuilder(a *api.Answer, shared *excerpt.List, q *query.Query) *partBuilder {
	t := partBuilders.Get().(*partBuilder)
	t.ledger, t.Query, t.answer, t.shared = l, *q, a, shared
	return t
}

func (t *partBuilder) putBack() {
	*t = partBuilder{ahead: prefetcher{batch: t.ahead.batch}, found: t.found,
		silentGaps: silentGaps{silent: t.silent[:0], carried: t.carried[:0], cutRoom: t.cutRoom}, excused: t.excused[:0], naming: naming{witnessed: t.witnessed[:0], named: t.named[:0], open: t.open[:0], closed: t.closed}}
	partBuilders.Put(t)
}

// begin sets out on a part. Only one that was whole, and not bordering, may have come before.
func (t *partBuilder) begin(s int) {
	t.part, t.findings = api.Part{Subregion: s}, findings{firstGap: len(t.answer.Gaps), firstPending: len(t.answer.Pending)}
	t.carried, t.excused, t.named, t.open, t.view = t.carried[:0], t.excused[:0], t.named[:0], t.open[:0], nil
	t.bordering, t.gained, t.unseen = slices.Contains(t.Bordering, s), t.gained[:0], t.Meanwhile
}

// finish adds the part to the answer. It takes the lock only if the part is bordering, or was not whole.
func (t *partBuilder) finish() {
	a := t.answer
	t.nameHeard()
	t.nameExcused()
	a.Counted = append(a.Counted, t.named...)
	for i := t.firstGap + 1; i < len(a.Gaps); i++ {
		if a.Gaps[i-1].From > a.Gaps[i].From {
			slices.SortStableFunc(a.Gaps[t.firstGap:], func(a, b api.Gap) int { return cmp.Compare(a.From, b.From) })
			break
		}
	}
	t.listSilences(t.firstGap)
	t.part.Retired = t.countExcused()
	if pending := a.Pending[t.firstPending:]; len(pending) > 1 {
		slices.SortStableFunc(pending, func(a, b api.Pending) int {
			return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Sensor, b.Sensor))
		})
	}
	t.part.Expected = t.part.Delivered + t.part.WitnessedOnly + t.part.Silent
	t.part.Label, t.part.Reason = t.label()
	t.part.Started = query.StartedAfter(t.ledger.plan, t.part.Subregion, t.From)
	a.Subregions = append(a.Subregions, t.part)
	a.Label = t.part.Label.Worse(a.Label)
}

func (t *partBuilder) countExcused() int {
	if len(t.excused) == 0 {
		return 0
	}
	t.excused = slices.DeleteFunc(t.excused, t.unwanted)
	slices.SortFunc(t.excused, bySensor)
	return len(slices.CompactFunc(t.excused, func(a, b silence) bool { return a.sensor == b.sensor }))
}

func (t *partBuilder) unwanted(s silence) bool { return !t.Filter.Wants(s.sensor) }

// lastPeriod returns the last in the window that can hold a reading, so that a
// window reaching years ahead costs no more than one that ends now.
func (l *Ledger) lastPeriod(q *query.Query) roster.Period {
	return min(l.plan.PeriodAt(q.To), l.Ceiling(q.Watermark.Add(l.plan.Lag))+1)
}

// readChunk reads some of the periods from the first on, and returns the one after them.
func (t *partBuilder) readChunk(periods run) (next roster.Period) {
	t.readAhead(periods)
	t.ledger.mu.RLock()
	defer t.ledger.mu.RUnlock()
	t.places = locator{Ledger: t.ledger}
	return t.readLocked(periods)
}

func (t *partBuilder) readLocked(periods run) (next roster.Period) {
	t.Facts.Expired = max(t.Facts.Expired, t.ledger.plan.PeriodStart(t.ledger.floor))
	next = t.readRows(periods)
	t.whole = next > periods.Last && periods.First <= max(0, t.ledger.plan.PeriodAt(t.From))
	periods.Last = next - 1
	from, to := max(t.From, t.ledger.plan.PeriodStart(periods.First)-1), min(t.To, t.ledger.plan.PeriodStart(periods.Last+1)-1)
	t.view = nil
	t.readCarried(from, to)
	t.nameCounted(periods)
	t.readSilences(from, min(to, t.Watermark))
	return next
}

// readRows reads the rows and notes of a chunk, in the cheapest way that there is.
func (t *partBuilder) readRows(periods run) (next roster.Period) {
	if t.Sheets {
		return t.readSheets(periods)
	}
	next = t.readExcerpts(periods)
	if next == periods.First {
		next = t.readSealed(periods.First)
	}
	if next == periods.First {
		next = t.readPages(periods)
	}
	return next
}

func (t *partBuilder) readPages(periods run) (next roster.Period) {
	return t.ledger.readPages(t.ahead.source, periods, func(period roster.Period, p *page) { t.readPage(p, t.ledger.plan.PeriodStart(period)) })
}

// charge is reachable for the sensors that the query wants. The others' silences need not be placed.
func (t *partBuilder) charge(id roster.SensorID, q silentRun, s int, window run) run {
	if !t.Filter.Wants(id) {
		return run{0, -1}
	}
	return t.ledger.reachable(id, q, s, window)
}

// gapsUpTo returns the time after which a missing reading is no gap yet.
func (t *partBuilder) gapsUpTo() roster.Time {
	if t.Overdue != 0 && t.Facts.Storage != availability.Available {
		return min(t.Watermark, t.Overdue)
	}
	return t.Watermark
}

// upTo returns how many of a page's rows were taken at or before limit.
func (t *partBuilder) upTo(rs rows, start, limit roster.Time) int {
	switch {
	case limit < start:
		return 0
	case limit.Sub(start) >= t.ledger.plan.Period:
		return len(rs)
	}
	return t.upToMillis(rs, limit.Sub(start).Milliseconds())
}

// upToMillis is upTo for a time within the page's period.
func (t *partBuilder) upToMillis(rs rows, millis int64) int {
	// Phases are spread evenly, so a guess is within a few rows, where halving would miss the processor's cache several times.
	i := int(millis * int64(len(rs)) / t.ledger.plan.Period.Milliseconds())
	for i > 0 && rs[i-1].key().millis() > millis {
		i--
	}
	for i < len(rs) && rs[i].key().millis() <= millis {
		i++
	}
	return i
}

func (t *partBuilder) readPage(p *page, start roster.Time) {
	rs := narrow(&t.Filter, t.ledger.plan, t.part.Subregion, p.Rows[t.Kind])
	first, end := t.upTo(rs, start, t.From), t.upTo(rs, start, t.To)
	if first < end {
		t.part.Delivered += max(0, min(end, t.upTo(rs, start, t.Watermark))-first)
		t.appendRows(rs[first:end], start.Millis())
	}
	t.readNotes(p, rs, start)
}

// readNotes reads all of a page but its rows. Those that pass the filter are rs.
func (t *partBuilder) readNotes(p *page, rs rows, start roster.Time) {
	if t.rowsOnly {
		return
	}
	for i := range p.Notes {
		n := &p.Notes[i]
		taken, ok := t.covers(start, n.Key)
		if !ok || !t.counts(n, taken) {
			continue
		}
		// A withheld reading also has a row, unless that is outside the query's km.
		if recovered := !n.missing() && len(rs.at(n.Key)) > 0; recovered || n.missing() || !t.ledger.overrides.WithheldByKM {
			t.readNote(n, taken, recovered)
		}
	}
	if id := t.equivocatorIn(p, start); id != nil {
		t.equivocator = id
	}
	for _, id := range p.Conflicts {
		t.conflicted = append(t.conflicted, roster.Slot{Sensor: id, Period: t.ledger.plan.PeriodAt(start)})
	}
}

// counts reports whether a note bears on the part. If its slot is excused instead, that is counted.
func (t *partBuilder) counts(n *note, taken roster.Time) bool {
	if n.missing() && t.Facts.HasSkipped(taken) {
		return false
	}
	slot := roster.Slot{Sensor: n.Key.sensor(), Period: t.ledger.plan.PeriodAt(taken)}
	if !n.missing() || !t.ledger.lockedOut(slot) {
		return true
	}
	if taken <= t.Watermark {
		t.excused = append(t.excused, silence{sensor: slot.Sensor, run: run{slot.Period, slot.Period}})
	}
	return false
}

// equivocatorIn returns a sensor that gave two versions of a slot in a page that the query covers, or nil.
func (t *partBuilder) equivocatorIn(p *page, start roster.Time) (found *roster.SensorID) {
	for _, id := range p.Conflicts {
		taken, ok := t.covers(start, slotKeyOf(t.ledger.plan, id))
		if ok && !t.ledger.lockedOut(roster.Slot{Sensor: id, Period: t.ledger.plan.PeriodAt(taken)}) {
			found = new(id)
		}
	}
	return found
}

func (t *partBuilder) appendRows(rs rows, startMillis int64) {
	if t.matches != nil {
		rs = t.countRows(rs, startMillis)
	}
	sub := t.ledger.subregion(t.part.Subregion)
	if t.shared != nil {
		t.shared.Take(sub.places, copyMatching(t.shared.Room(len(rs)), rs, startMillis, t.Values))
		return
	}
	readings, s := t.answer.Readings, t.part.Subregion
	for r := range matching(rs, t.Values) {
		readings = append(readings, r.reading(s, startMillis, sub.km))
	}
	t.answer.Readings = readings
}

// copyMatching copies the rows whose values are in range, and counts them. There must be room for all. It takes no branch on a value: see filter.
//
//go:noinline
func copyMatching(room []excerpt.Row, rs rows, startMillis int64, values roster.Range) (copied int) {
	if values.Min > values.Max {
		return 0
	}
	low, width := uint16(values.Min), uint16(values.Max-values.Min)
	for _, r := range rs {
		room[copied] = r.listed(startMillis)
		if uint16(r)-low <= width {
			copied++
		}
	}
	return copied
}

func (r row) listed(startMillis int64) excerpt.Row {
	return excerpt.Row{Time: api.Time(startMillis + r.key().millis()), Sensor: int32(r.key().sensor()), Value: r.value(), X: r.x()}
}

func (r row) reading(s int, startMillis int64, km *[256]float64) api.Reading {
	return api.Reading{Sensor: int(r.key().sensor()), Subregion: s, Time: api.Time(startMillis + r.key().millis()), Value: r.value().Float(), KM: km[r.x()]}
}

// matching yields the rows whose values are in range.
func matching(rs rows, values roster.Range) iter.Seq[row] {
	return func(yield func(row) bool) {
		var matches matchBuffer
		for left := rs; len(left) > 0 && values.Min <= values.Max; {
			some := left[:min(len(left), len(matches))]
			for _, r := range matches.filter(some, values) {
				if !yield(r) {
					return
				}
			}
			left = left[len(some):]
		}
	}
}

// matchBuffer is scratch space for the rows that match a query's range.
type matchBuffer [128]row

// filter returns the rows whose values are in range. There must be no more than fit in the
// buffer.
//
// It copies every row and advances only past a match, which compiles to no branch. In a flood
// about half the rows match, so a branch would often be mispredicted. Inlining would push the
// counter out of its register.
//
//go:noinline
func (p *matchBuffer) filter(rs rows, values roster.Range) rows {
	// One unsigned comparison tests both bounds.
	low, width := uint16(values.Min), uint16(values.Max-values.Min)
	var n uint
	for _, r := range rs {
		p[n%uint(len(p))] = r
		if uint16(r)-low <= width {
			n++
		}
	}
	return p[:n]
}

// covers reports whether a slot is of the query's kind, sensors and window, and when it was taken.
func (t *partBuilder) covers(start roster.Time, at slotKey) (roster.Time, bool) {
	taken := at.taken(start)
	return taken, t.ledger.plan.Kind(at.sensor()) == t.Kind && t.From < taken && taken <= t.To && t.Filter.Wants(at.sensor())
}

func (t *partBuilder) readNote(n *note, taken roster.Time, recovered bool) {
	band := &t.ledger.bands[t.Kind][n.Band]
	inRange := t.ledger.inRange(&t.Query, n)
	sensor, at := int(n.Key.sensor()), taken.Stamp()
	slot := roster.Slot{Sensor: n.Key.sensor(), Period: t.ledger.plan.PeriodAt(taken)}
	if taken > t.gapsUpTo() {
		if inRange && n.missing() {
			t.answer.Pending = append(t.answer.Pending, api.Pending{Sensor: sensor, Subregion: t.part.Subregion, Time: at, Band: *band, KM: t.places.placeOf(n, t.part.Subregion, slot)})
		}
		return
	}
	if n.missing() {
		t.countWitnessed(slot, inRange)
	} else if inRange {
		t.withheld++
	}
	if inRange || t.AllGaps {
		gap := api.Gap{Sensor: sensor, Subregion: t.part.Subregion, From: at, To: at, Band: band, KM: t.places.placeOf(n, t.part.Subregion, slot),
			Witnesses: len(n.Witnesses), Recovered: recovered, OutOfRange: !inRange}
		if !n.missing() {
			gap.Value = new(n.Value.Float())
		}
		gap.Cause, gap.Reason = t.cause(n, taken)
		t.answer.Gaps = append(excerpt.GrowGaps(t.answer.Gaps, 1), gap)
	}
}
