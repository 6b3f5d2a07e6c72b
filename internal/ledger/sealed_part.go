package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// One hold of the lock takes so many sealed intervals, or stops once it has so many rows and notes.
const chunkIntervals, chunkEntries = 256, 16_000

// readAhead must come before readSealed, without the lock.
func (t *partBuilder) readAhead(periods run) {
	p := &t.ahead
	p.ledger, p.part, p.reader, p.source = t.ledger, t, t, source{t.part.Subregion, t.Kind}
	if p.readAhead(periods); len(p.queue) == 0 {
		return
	}
	rows := 0
	for i := range p.queue {
		rows += len(p.queue[i].found)
	}
	// The room is made now, since moving a long answer under the lock would hold up the writer.
	if all := t.answer.Readings; t.shared != nil {
		t.shared.Room(min(rows, 2*chunkEntries))
	} else if cap(all)-len(all) < min(rows, 2*chunkEntries) {
		t.answer.Readings = slices.Grow(all, max(len(all), min(rows, 2*chunkEntries)))
	}
	// A histogram has no times, so the last interval that has a match is read after all.
	for i := range slices.Backward(p.queue) {
		if f := &p.queue[i]; f.done && f.matches.Count > 0 {
			if f.matches.Newest == 0 {
				f.values.column, f.scan, f.delivered, f.matches = summaries, true, 0, Matches{}
				p.readRecords(p.queue[i : i+1])
			}
			if f.done {
				break
			}
		}
	}
}

// coversAll reports whether the query's window has every slot of some periods.
func (t *partBuilder) coversAll(periods run) bool {
	plan := t.ledger.plan
	return t.From < plan.PeriodStart(periods.First) && plan.PeriodStart(periods.Last+1).Add(-time.Millisecond) <= t.To
}

// mayMatch reports whether an interval's values reach into the query's range.
func (t *partBuilder) mayMatch(f *fetched) bool {
	return f.count > 0 && t.Values.Overlaps(roster.Range{Min: f.lowest, Max: f.highest})
}

func (t *partBuilder) choose(f *fetched) bool {
	if _, until := f.Times(t.ledger.plan); min(t.Watermark, cmp.Or(t.CountUpTo, t.To)) < min(t.To, until) {
		return false
	}
	if t.bordering && !t.Sparing.Spares(f.First, f.Last) { // its rows must be named
		return false
	}
	counter, countable := t.counter(f)
	switch tail, rows, found := f.tailWith(t.Values); {
	case countable && !t.mayMatch(f):
		f.counts.column = counter
	case countable && found:
		f.counts.column, f.values.column, f.mostRows = counter, tail, rows
	case countable && counter == summaries && t.matches != nil:
		f.values.column = histograms
	default:
		f.scan, f.mostRows, f.values.column = true, f.count, t.presence()
	}
	return true
}

func (t *partBuilder) read(f *fetched, packed segment.Packed, s *scratch) (err error) {
	plan, found := t.ledger.plan, s.found[:0]
	switch {
	case f.scan:
		err = t.scan(f, packed, s, func(b *segment.Block, chosen []uint8) {
			if f.delivered += len(chosen); t.mayMatch(f) {
				found = appendChosen(found, plan, b, keepWithin(chosen, b.Values(), int64(t.Values.Min), int64(t.Values.Max)), f.First)
			}
		})
	case f.values.column == histograms:
		f.delivered, f.matches = f.count, f.matchesIn(f.values.record, t.Values)
	default:
		f.delivered, found = t.delivered(f, f.counts.column, f.counts.record), appendTail(found, plan, f.values.record, t.Values)
		if cells := t.cellsWanted(); f.counts.column != summaries {
			found = slices.DeleteFunc(found, func(r datedRow) bool {
				return !t.wants(r.key().sensor()) || !cells.contain(int(r.x())) || f.First+r.offset < f.periods.First || f.First+r.offset > f.periods.Last
			})
		}
	}
	if s.found = found; t.matches == nil {
		f.found = byTime(found)
		return err
	}
	began, period := plan.PeriodStart(f.First).Millis(), plan.Period.Milliseconds()
	for _, r := range found {
		f.matches.Add(Matches{1, r.value(), r.value(), api.Time(began + int64(r.offset)*period + r.key().millis())})
	}
	return err
}

// readSealed does what readPage would for the periods from the first on, for as long as they have been read ahead. It returns the period after those.
func (t *partBuilder) readSealed(first roster.Period) (next roster.Period) {
	plan, s := t.ledger.plan, t.part.Subregion
	next = first
	for intervals, entries := 0, 0; intervals < chunkIntervals && entries < chunkEntries; intervals++ {
		f := t.ahead.take(next)
		if f == nil {
			break
		}
		if t.part.Delivered += f.delivered; t.matches != nil {
			t.matches.Add(f.matches)
		}
		t.appendFound(f.found, plan.PeriodStart(f.First).Millis())
		for n := range f.notes.each(plan, f.First) {
			if next <= n.period && n.period <= f.periods.Last {
				if t.ledger.whollySealed(f.Interval) { // or a page may have a nearer reading
					t.places.hint = hint{n, s}
				}
				t.readNotes(&page{Notes: []note{n.note}}, nil, plan.PeriodStart(n.period))
			}
		}
		next, entries, f.found = f.periods.Last+1, entries+len(f.found)+len(f.notes), nil
	}
	return next
}

// appendFound appends the rows of an interval that began at a time.
func (t *partBuilder) appendFound(found []datedRow, beganMillis int64) {
	sub, period := t.ledger.subregion(t.part.Subregion), t.ledger.plan.Period.Milliseconds()
	if t.shared != nil {
		room := t.shared.Room(len(found))
		for i, r := range found {
			room[i] = r.listed(beganMillis + int64(r.offset)*period)
		}
		t.shared.Take(sub.places, len(found))
		return
	}
	readings := t.answer.Readings
	for _, r := range found {
		readings = append(readings, r.reading(t.part.Subregion, beganMillis+int64(r.offset)*period, sub.km))
	}
	t.answer.Readings = readings
}
