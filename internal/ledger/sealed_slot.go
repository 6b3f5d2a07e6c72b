package ledger

import (
	"slices"
	"sort"
	"sync/atomic"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// slotReader looks up single slots of sealed intervals, without decoding all their readings.
// It is good only while its caller holds a lock.
type slotReader struct {
	// opened are the latest intervals that it has looked in.
	opened []*openedInterval
}

type openedInterval struct {
	segment.Interval
	*cachedSummary
	// rows are those of sensor, if they are not nil.
	sensor roster.SensorID
	rows   []datedRow
}

// open returns nil if a period must be read from its page, or might as well be.
func (r *slotReader) open(l *Ledger, from source, period roster.Period) *openedInterval {
	if int64(period) > l.history.newest.Load() || period < l.floor || !l.onlySealed(from.subregion, run{period, period}) {
		return nil
	}
	interval := l.history.intervalAt(from.subregion, period)
	i := slices.IndexFunc(r.opened, func(o *openedInterval) bool { return o.source == from && o.Interval == interval })
	if i < 0 {
		if !l.history.costly(interval) {
			return nil
		}
		o := &openedInterval{Interval: interval, cachedSummary: l.history.summaryOf(from, interval)}
		r.opened = append(r.opened[max(0, len(r.opened)-cachedIntervals):], o)
		i = len(r.opened) - 1
	}
	if r.opened[i].disputed {
		return nil
	}
	return r.opened[i]
}

// summaryCache has the latest summaries that slots were looked up in. A flood's gaps all begin and end in a few intervals.
type summaryCache [64]atomic.Pointer[cachedSummary]

type cachedSummary struct {
	source
	last      roster.Period
	revisions int
	summary
	// packed is kept, since to reach it in a segment takes parsing all its notes.
	packed atomic.Pointer[segment.Packed]
}

// summaryOf returns a disputed one if the index has none. The caller holds a lock.
func (h *history) summaryOf(from source, interval segment.Interval) *cachedSummary {
	place := &h.summaries[(int(interval.Last/h.plan.IntervalPeriods())*11+from.subregion*roster.Kinds+int(from.kind))%len(h.summaries)]
	c, revisions := place.Load(), h.adoptions(from.subregion).revisions
	if c == nil || c.source != from || c.last != interval.Last || c.revisions != revisions {
		c = &cachedSummary{source: from, last: interval.Last, revisions: revisions, summary: summary{disputed: true}}
		h.scanIndex(from, summaries, run{c.last, c.last}, func(_ roster.Period, record []byte) bool {
			c.unpack(slices.Clone(record))
			place.Store(c)
			return false
		})
	}
	return c
}

// note returns a slot's, if it has one in a subregion that the index can tell of. The slot then has no other version anywhere.
func (r *slotReader) note(l *Ledger, s int, slot roster.Slot) (_ sealedNote, found bool) {
	if o := r.open(l, source{s, l.plan.Kind(slot.Sensor)}, slot.Period); o != nil && l.whollySealed(o.Interval) {
		for n := range o.notesOf(slot.Period).each(l.plan, o.First) {
			if n.Key.sensor() == slot.Sensor {
				return n, true
			}
		}
	}
	return sealedNote{}, false
}

func (o *openedInterval) notesOf(period roster.Period) packedNotes {
	from := func(p roster.Period) int {
		return packedNoteSize * sort.Search(len(o.notes)/packedNoteSize, func(i int) bool {
			_, offset := unpackSlot(o.notes[i*packedNoteSize:])
			return o.First+offset >= p
		})
	}
	return o.notes[from(period):from(period+1)]
}

// pageWith returns a page that has a slot's rows and notes in a subregion, or nil if the whole page must be read.
func (r *slotReader) pageWith(l *Ledger, s int, slot roster.Slot) *page {
	o := r.open(l, source{s, l.plan.Kind(slot.Sensor)}, slot.Period)
	if o != nil && (o.rows == nil || o.sensor != slot.Sensor) {
		o.sensor, o.rows = slot.Sensor, o.find(l.history, func(id roster.SensorID) bool { return id == slot.Sensor }, run{o.First, o.Last})
	}
	if o == nil || o.rows == nil {
		return nil
	}
	return o.page(l.plan, slot.Period, o.rows)
}

// readKind is read for a caller that needs only one kind, and no other period of the interval.
func (l *Ledger) readKind(from source, period roster.Period) (found *page) {
	if l.readSealedKind(from, run{period, period}, func(_ roster.Period, p *page) { found = p }); found == nil {
		return l.read(from.subregion, period)
	}
	return found
}

// readSealedKind visits one kind's pages of some periods, up to the end of the first one's interval, if
// it can do so without decoding all of that. It returns the period after those that it has visited.
func (l *Ledger) readSealedKind(from source, periods run, visit func(roster.Period, *page)) (next roster.Period) {
	o := new(slotReader).open(l, from, periods.First)
	if o == nil {
		return periods.First
	}
	periods.Last = min(periods.Last, o.Last)
	found := o.find(l.history, func(id roster.SensorID) bool { return l.plan.Kind(id) == from.kind }, periods)
	for next = periods.First; found != nil && next <= periods.Last && l.onlySealed(from.subregion, run{next, next}); next++ {
		visit(next, o.page(l.plan, next, found))
	}
	return next
}

// find returns some sensors' rows of some periods, or nil if they cannot be read.
func (o *openedInterval) find(h *history, wanted func(roster.SensorID) bool, periods run) []datedRow {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	if o.packed.Load() == nil {
		h.withReadings(o.source, o.Interval, &o.summary, func(packed segment.Packed) { o.packed.Store(new(slices.Clone(packed))) })
	}
	b, all := &s.block, []datedRow{}
	if packed := o.packed.Load(); packed == nil || packed.Each(b, wanted, func() {
		s.chosen = everyReading
		all = appendChosen(all, h.plan, b, keepWithin(s.chosen[:b.Count], b.Periods(), int64(periods.First), int64(periods.Last)), o.First)
	}) != nil {
		return nil
	}
	return byTime(all)
}

func (o *openedInterval) page(plan *roster.Plan, period roster.Period, found []datedRow) *page {
	p := &page{shared: true}
	for _, r := range found {
		if o.First+r.offset == period {
			p.Rows[o.kind] = append(p.Rows[o.kind], r.row)
		}
	}
	for n := range o.notesOf(period).each(plan, o.First) {
		p.Notes = append(p.Notes, n.note)
	}
	return p
}
