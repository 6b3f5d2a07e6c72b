package ledger

import (
	"maps"
	"slices"

	"example.com/levee/internal/proto/report"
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
	return slices.ContainsFunc(seg.Readings, func(r segment.Reading) bool { return unenrolled(r.Slot) }) ||
		slices.ContainsFunc(seg.Notes, func(n segment.Note) bool { return unenrolled(n.Slot) })
}

// Adopt enters a segment that is in the disk's segment.Store, as Enter would the
// reports behind it. It returns the segment, or nil if it has no use for it.
func (l *Ledger) Adopt(id segment.ID) (_ *segment.Segment, conflicts []report.Claim) {
	return l.AdoptAs(id, Adoption{})
}

// Adoption says how to take a segment in.
type Adoption struct {
	// RestoredBefore is the period just before which the network was restored. Earlier slots that
	// its plan lacks are those of sensors that only the lost network had, and are passed over.
	RestoredBefore roster.Period
	// Unjudged puts what is new on the Arrived docket.
	Unjudged bool
}

// AdoptAs is Adopt, with a choice.
func (l *Ledger) AdoptAs(id segment.ID, how Adoption) (_ *segment.Segment, conflicts []report.Claim) {
	s := id.Subregion
	if !l.paged.Contains(s) || id.Last < l.floor || l.Adopted(id) {
		return nil, nil
	}
	seg := l.history.load(id)
	later := func(slot roster.Slot) bool { return slot.Period >= how.RestoredBefore && !l.plan.Exists(slot.Sensor) }
	if slices.ContainsFunc(seg.Readings, func(r segment.Reading) bool { return later(r.Slot) }) ||
		slices.ContainsFunc(seg.Notes, func(n segment.Note) bool { return later(n.Slot) }) {
		return nil, nil // it is of a later plan, and stays unread until the process has reopened
	}
	if len(seg.Batches) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.staged = append(l.staged, l.history.list(id, true))
		return seg, nil
	}
	brought := l.history.unpack(seg)
	all := l.history.joined(l.history.sealed(id.Interval), brought)
	summaries := l.history.summarise(all)

	l.mu.Lock()
	defer l.mu.Unlock()
	first := max(l.floor, id.First)
	var news []*page
	for period := first; period <= id.Last; period++ {
		if how.Unjudged && l.gainsFrom(brought.page(period), s, period) {
			l.arrived(s, period)
		}
		news = append(news, l.adoptPage(s, period, brought.page(period), all.page(period)))
	}
	l.staged, l.subregion(s).dirty = append(l.staged, l.history.list(id, false)), true
	if l.history.cache.put(all); l.history.isSpread(id.Interval) {
		l.history.spread(all)
	}
	l.disk.Write(summaries...)

	w := writer{ledger: l, sealed: true}
	for i, p := range news {
		w.addedPage(s, first+roster.Period(i), p)
	}
	return seg, w.finish()
}

// gainsFrom reports whether a page has a reading or a band that is new, of a sensor that the ledger follows. More witnesses or replies do not count.
func (l *Ledger) gainsFrom(brought *page, s int, period roster.Period) bool {
	known := l.read(s, period)
	news := brought.without(l.plan, known)
	followed := func(at slotKey) bool { return l.concerns(roster.Slot{Sensor: at.sensor(), Period: period}) }
	return slices.ContainsFunc(slices.Concat(news.Rows[:]...), func(r row) bool { return followed(r.key()) }) ||
		slices.ContainsFunc(news.Notes, func(n note) bool { return followed(n.Key) && known.noteLike(&n) == nil })
}

// adoptPage keeps a period's own page, if it has one, ahead of its segments or
// drops it. It returns what the ledger has not known until now.
func (l *Ledger) adoptPage(s int, period roster.Period, brought, all *page) (news *page) {
	known := l.read(s, period)
	news = brought.without(l.plan, known)
	l.dropExcerpts(s, period)
	switch {
	case known.shared:
	case known.without(l.plan, all).empty():
		l.dropPage(s, period)
	case !news.empty():
		l.edit(s, period).add(l.plan, news)
	}
	return news
}

// addedPage follows up each version in a page that has just been added.
func (w *writer) addedPage(s int, period roster.Period, p *page) {
	heard := func(at slotKey, band roster.Band, f fix, delivered *report.Header) {
		if c := (report.Claim{Slot: roster.Slot{Sensor: at.sensor(), Period: period}, Band: band, Subregion: s}); w.ledger.concerns(c.Slot) {
			w.noteNews(c, delivered)
			w.markHeard(c, f)
		}
	}
	for kind, rs := range p.Rows {
		for _, r := range rs {
			// Segments do not say where across the levee a reading was taken.
			heard(r.key(), w.ledger.plan.Scales[kind].Band(r.value()), fix{Period: period, Subregion: uint16(s), X: r.x(), Y: 128, Exact: true},
				&report.Header{X: r.x(), Value: r.value()})
		}
	}
	for _, n := range p.Notes {
		heard(n.Key, n.Band, fix{Period: period, Subregion: uint16(s)}, nil)
		if n.missing() && n.Denial == nil {
			w.ledger.reopen(s, period)
		}
	}
}

// Covers reports whether the ledger has a use for a subregion's segments.
func (l *Ledger) Covers(s int) bool { return l.paged.Contains(s) }

// Adopted reports whether the ledger has taken a segment in.
func (l *Ledger) Adopted(id segment.ID) bool { return l.history.holds(id) }

// whollySealed reports whether an interval's segments say all of it, so that its summaries
// and totals can stand in for its pages. The caller holds a lock.
func (l *Ledger) whollySealed(interval segment.Interval) bool {
	return l.history.has(interval) && !l.subregion(interval.Subregion).Paged.heardIn(run{interval.First, interval.Last})
}
