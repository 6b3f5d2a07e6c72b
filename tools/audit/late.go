package main

import (
	"maps"
	"slices"
	"time"
)

// missed is what a stream's label says to query.
type missed struct {
	Subregions []int
	From, To   time.Time
}

// A stream is what one connection has brought so far.
type stream struct {
	sum answer
	// from is where its first window began.
	from time.Time
	// sent has each row, whether or not it was late.
	sent   map[slot]bool
	missed []missed
	// vouched has, by subregion, the last label in which that was available.
	vouched map[int]reply
}

func newStream(first answer) *stream {
	return &stream{from: first.From, sent: map[slot]bool{}, vouched: map[int]reply{}}
}

// noteLate keeps what an event shows, and holds its late rows to the truth.
func (v *verdict) noteLate(w *world, s *stream, e *entry, data answer) {
	rows := data.Readings
	if data.Late != nil {
		rows = slices.Concat(rows, data.Late.Readings)
		for _, r := range data.Late.Readings {
			v.seen["late rows of streams"]++
			v.hold(noneForged, slices.ContainsFunc(w.versions[r.slot()], func(o truthEvent) bool { return o.Value == r.Value && o.Subregion == r.Subregion }), e, r)
		}
	}
	for _, r := range rows {
		s.sent[r.slot()] = true
	}
	if data.Missed != nil {
		v.seen["labels that say what was missed"]++
		s.missed = append(s.missed, *data.Missed)
	}
}

// judgeLate demands that each acknowledged reading which a stream's window has passed over was sent, or said to be missed.
func (v *verdict) judgeLate(w *world, s *stream) {
	for _, subregion := range slices.Sorted(maps.Keys(s.vouched)) {
		r := s.vouched[subregion]
		for _, e := range w.between(s.from, r.From) {
			if e.Subregion != subregion || !r.wants(e, -1.1*w.grain()) || w.capturedSensor(e.Sensor) || !w.kept(e.slot(), r.during) {
				continue
			}
			v.hold(lateShown, s.sent[e.slot()] || slices.ContainsFunc(s.missed, func(m missed) bool {
				return slices.Contains(m.Subregions, subregion) && e.Time.After(m.From) && !e.Time.After(m.To)
			}), &r.source, e.reading)
		}
	}
}
