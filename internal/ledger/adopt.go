package ledger

import (
	"slices"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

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
	seg, signed := l.history.load(id)
	index := l.history.indexOfOne(id, seg, signed)
	if index == nil && tellsOf(seg, func(slot roster.Slot) bool { return slot.Period >= how.RestoredBefore && !l.plan.Exists(slot.Sensor) }) {
		return nil, nil // it is of a later plan, and stays unread until the process has reopened
	}
	if len(seg.Batches) > 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.staged = append(l.staged, l.history.list(id, true))
		return seg, nil
	}
	if index != nil && id.First >= l.floor && l.Blank(id.Interval) {
		return seg, l.adoptAllNew(id, seg, index, how)
	}
	brought := l.history.unpack(seg)
	all := l.history.joined(l.history.sealed(id.Interval), brought)
	if index == nil || all != brought {
		index = l.indexOfUnion(all, append(l.history.segmentsIn(id.Interval), id))
	}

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
	l.disk.Write(index...)

	w := writer{ledger: l, sealed: true}
	for i, p := range news {
		w.addedPage(s, first+roster.Period(i), p)
	}
	return seg, w.finish()
}

// adoptAllNew takes in the first that the ledger hears of an interval, as in a refill. It makes no pages.
func (l *Ledger) adoptAllNew(id segment.ID, seg *segment.Segment, index []disk.Change, how Adoption) (conflicts []report.Claim) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := id.Subregion
	l.staged, l.subregion(s).dirty = append(l.staged, l.history.list(id, false)), true
	l.disk.Write(index...)
	w, gained := writer{ledger: l, sealed: true}, make([]bool, id.Last-id.First+1)
	for rs := seg.Readings; len(rs) > 0; {
		n := 1
		for n < len(rs) && rs[n].Sensor == rs[0].Sensor && rs[n].Period == rs[n-1].Period+1 {
			n++
		}
		if l.concerns(rs[0].Slot) {
			w.addedRun(s, rs[:n])
			for i := range n {
				gained[int(rs[0].Period-id.First)+i] = true
			}
		}
		rs = rs[n:]
	}
	for _, n := range seg.Notes {
		w.addedPage(s, n.Slot.Period, &page{Notes: []note{noteOf(l.plan, n)}})
		gained[n.Slot.Period-id.First] = gained[n.Slot.Period-id.First] || l.concerns(n.Slot)
	}
	for period := id.First; period <= id.Last; period++ {
		l.touch(s, period)
		if l.dropExcerpts(s, period); how.Unjudged && gained[period-id.First] {
			l.arrived(s, period)
		}
	}
	return w.finish()
}

// addedRun follows up sealed readings of one sensor in consecutive periods.
func (w *writer) addedRun(s int, rs segment.Readings) {
	l, id := w.ledger, rs[0].Sensor
	home, member := l.plan.Home(id)
	sub, first, last := l.subregion(home), sealedFix(s, &rs[0]), sealedFix(s, &rs[len(rs)-1])
	unheard := !sub.Tracks[member].heardIn(run{first.Period, last.Period})
	if unheard {
		l.noteHeard(id, s, query.Version{}, run{first.Period, last.Period})
		sub.Tracks[member].hearRun(first, last, func(f fix) { l.hear(id, f) })
	}
	for i, scale := 0, l.plan.Scale(id); i < len(rs) && (!unheard || l.listener.listens()); i++ {
		r := &rs[i]
		c := report.Claim{Slot: r.Slot, Band: scale.Band(r.Value), Subregion: s}
		if w.noteNews(c, &report.Header{X: r.X, Value: r.Value}); !unheard {
			w.markHeard(c, sealedFix(s, r))
		}
	}
}

// sealedFix puts a reading in the middle of the levee, since segments do not say where across it that was taken.
func sealedFix(s int, r *segment.Reading) fix {
	return fix{Period: r.Period, Subregion: uint16(s), X: r.X, Y: 128, Exact: true}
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
	l.touch(s, period)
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
	for _, rs := range p.Rows {
		for _, r := range rs {
			if slot := (roster.Slot{Sensor: r.key().sensor(), Period: period}); w.ledger.concerns(slot) {
				w.addedRun(s, segment.Readings{{Slot: slot, Value: r.value(), X: r.x()}})
			}
		}
	}
	for _, n := range p.Notes {
		if c := (report.Claim{Slot: roster.Slot{Sensor: n.Key.sensor(), Period: period}, Band: n.Band, Subregion: s}); w.ledger.concerns(c.Slot) {
			w.noteNews(c, nil)
			w.markHeard(c, fix{Period: period, Subregion: uint16(s)})
		}
		if n.missing() && n.Denial == nil {
			w.ledger.reopen(s, period)
		}
	}
}
