package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// sensorPages is what one sealed interval says of one sensor.
type sensorPages struct {
	segment.Interval
	sensor roster.SensorID
	found  []datedRow
	notes  []sealedNote
}

// slotReader looks up single slots, without decoding the other sensors' readings of a sealed interval.
// It is good only while its caller holds a lock.
type slotReader struct {
	// read has the intervals of the sensor that was asked for last.
	read []sensorPages
}

// sealedPage returns a page with a slot's rows and notes in a subregion, or nil if the whole page must be read.
func (r *slotReader) sealedPage(l *Ledger, s int, slot roster.Slot) *page {
	if int64(slot.Period) > l.history.newest.Load() || slot.Period < l.floor {
		return nil
	}
	if len(r.read) > 0 && r.read[0].sensor != slot.Sensor {
		r.read = r.read[:0]
	}
	interval := l.history.intervalAt(s, slot.Period)
	i := slices.IndexFunc(r.read, func(p sensorPages) bool { return p.Interval == interval })
	if i < 0 {
		pages := sensorPages{Interval: interval, sensor: slot.Sensor}
		if !l.whollySealed(interval) || !l.history.costly(interval) || !pages.load(l.history) {
			return nil
		}
		r.read = append(r.read[max(0, len(r.read)-cachedIntervals):], pages)
		i = len(r.read) - 1
	}
	p := &page{shared: true}
	for _, found := range r.read[i].found {
		if kind := l.plan.Kind(slot.Sensor); interval.First+found.offset == slot.Period {
			p.Rows[kind] = append(p.Rows[kind], found.row)
		}
	}
	for _, n := range r.read[i].notes {
		if n.period == slot.Period {
			p.Notes = append(p.Notes, n.note)
		}
	}
	return p
}

func (p *sensorPages) load(h *history) (done bool) {
	from, sum := source{p.Subregion, h.plan.Kind(p.sensor)}, summary{disputed: true}
	h.scanIndex(from, summaries, run{p.Last, p.Last}, func(_ roster.Period, record []byte) bool {
		sum.unpack(record)
		for n := range sum.eachNote(h.plan, p.First) {
			if n.Key.sensor() == p.sensor {
				p.notes = append(p.notes, n)
			}
		}
		return false
	})
	if sum.disputed {
		return false
	}
	h.withReadings(from, p.Interval, &sum, func(packed segment.Packed) {
		var b segment.Block
		done = packed.Each(&b, func(id roster.SensorID) bool { return id == p.sensor }, func() {
			at, values, xs := slotKeyOf(h.plan, p.sensor), b.Values(), b.Xs()
			for i, period := range b.Periods() {
				p.found = append(p.found, datedRow{rowOf(at, xs[i], values[i]), period - p.First})
			}
		}) == nil
	})
	return done
}
