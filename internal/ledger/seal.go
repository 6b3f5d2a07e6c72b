package ledger

import (
	"maps"
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Unsealed returns, oldest first, a subregion's intervals that begin before a period and have pages.
func (l *Ledger) Unsealed(s int, before roster.Period) (intervals []segment.Interval) {
	next := l.floor
	for _, paged := range l.subregion(s).Paged {
		for period := max(next, paged.First.Period); period <= paged.Last.Period && period < before; period = next {
			interval := l.history.intervalAt(s, period)
			intervals, next = append(intervals, interval), interval.Last+1
		}
	}
	return intervals
}

// Draft returns what the pages of an interval say and its segments do not, or nil if
// that is nothing. It drops the pages that add nothing.
func (l *Ledger) Draft(interval segment.Interval) *segment.Segment {
	seg := &segment.Segment{Interval: interval}
	for period := max(l.floor, interval.First); period <= interval.Last; period++ {
		if !l.subregion(interval.Subregion).hasPage(period) {
			continue
		}
		news := l.read(interval.Subregion, period).without(l.plan, l.history.sealedPage(interval.Subregion, period))
		if news.empty() {
			l.mu.Lock()
			l.dropPage(interval.Subregion, period)
			l.mu.Unlock()
		}
		news.appendTo(seg, period)
	}
	if len(seg.Readings)+len(seg.Notes)+len(seg.Conflicts) == 0 {
		return nil
	}
	seg.Readings = l.bySensor(seg.Readings)
	return seg
}

// bySensor puts each sensor's readings together, and the sensors in order of key.
func (l *Ledger) bySensor(all segment.Readings) segment.Readings {
	of := map[slotKey]segment.Readings{}
	for _, r := range all {
		at := slotKeyOf(l.plan, r.Sensor)
		of[at] = append(of[at], r)
	}
	all = all[:0]
	for _, at := range slices.Sorted(maps.Keys(of)) {
		all = append(all, of[at]...)
	}
	return all
}

func (p *page) appendTo(seg *segment.Segment, period roster.Period) {
	slot := func(id roster.SensorID) roster.Slot { return roster.Slot{Sensor: id, Period: period} }
	for _, rs := range p.Rows {
		for _, r := range rs {
			seg.Readings = append(seg.Readings, segment.Reading{Slot: slot(r.key().sensor()), Value: r.value(), X: r.x()})
		}
	}
	for _, n := range p.Notes {
		seg.Notes = append(seg.Notes, segment.Note{Slot: slot(n.Key.sensor()), Band: n.Band,
			Witnesses: slices.Sorted(slices.Values(n.Witnesses)), Denial: n.Denial, Proof: n.Proof, Value: n.Value})
	}
	for _, id := range p.Conflicts {
		seg.Conflicts = append(seg.Conflicts, slot(id))
	}
}

// OnlyRemarks reports whether the segments that the ledger has taken in already have every reading and band of a draft.
func (l *Ledger) OnlyRemarks(seg *segment.Segment) bool {
	return len(seg.Readings) == 0 && !slices.ContainsFunc(seg.Notes, func(n segment.Note) bool {
		return l.history.sealedPage(seg.Subregion, n.Slot.Period).noteLike(new(noteOf(l.plan, n))) == nil
	})
}

// TellsOfSpare reports whether a segment shows a spare to have been heard before
// any enrolment. It owes readings from then on, and only that segment may say so.
func (l *Ledger) TellsOfSpare(seg *segment.Segment) bool {
	unenrolled := func(slot roster.Slot) bool {
		if !l.plan.Spare(slot.Sensor) {
			return false
		}
		home, _ := l.plan.Home(slot.Sensor)
		book := l.subregion(home).orders[slot.Sensor]
		return book == nil || slot.Period < book.enrolled
	}
	return tellsOf(seg, unenrolled)
}

// tellsOf reports whether a segment has a reading or a note of such a slot.
func tellsOf(seg *segment.Segment, such func(roster.Slot) bool) bool {
	for i := range seg.Readings {
		if such(seg.Readings[i].Slot) {
			return true
		}
	}
	return slices.ContainsFunc(seg.Notes, func(n segment.Note) bool { return such(n.Slot) })
}

// Covers reports whether the ledger has a use for a subregion's segments.
func (l *Ledger) Covers(s int) bool { return l.paged.Contains(s) }

// Adopted reports whether the ledger has taken a segment in.
func (l *Ledger) Adopted(id segment.ID) bool { return l.history.holds(id) }

// onlySealed reports whether segments say all of some periods of one interval, so that its index
// can stand in for their pages. The caller holds a lock.
func (l *Ledger) onlySealed(s int, periods run) bool {
	return l.history.has(l.history.intervalAt(s, periods.First)) && !l.subregion(s).Paged.heardIn(periods)
}

func (l *Ledger) whollySealed(interval segment.Interval) bool {
	return l.onlySealed(interval.Subregion, run{interval.First, interval.Last})
}
