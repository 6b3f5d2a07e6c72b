package detect

import (
	"math"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// sensor is what the detector remembers of one sensor. Its periods are stored plus one, so
// that zero means never.
type sensor struct {
	// heard is the latest period with a reading, and position is where that was taken. noted
	// and carried are the latest periods whose notes and whose witness block were counted.
	heard, noted, carried roster.Period
	position
	// misses counts its lost first sendings, and fades over missesFor periods.
	misses float32
	// early is the latest period that it reported ahead of time.
	early roster.Period
	// inPrimary has bit n set if the primary logged period heard-1-n.
	inPrimary uint64
	// latest and next are the first sendings of periods heard-1 and heard. One
	// that was not owed has no time.
	latest, next sending
}

// stored reports whether the primary has logged the reading, or may have done so unnoticed.
func (s *sensor) stored(p roster.Period) bool {
	age := s.heard - 1 - p
	return p < s.early || age >= 64 || age >= 0 && s.inPrimary>>age&1 != 0
}

const missesFor = 16

// erratic reports whether the sensor has lately lost far more than the others.
// A captured one can skip its own first sendings, to feign weather or an attack.
// The rule looks only at the past, so leaving it out favours no class.
func (s *sensor) erratic(home *subregion) bool {
	return float64(s.misses) > 1.5+2*missesFor*home.comparator.ahead[0].usualLoss(0)
}

// hear moves on to a later period, and counts the next one's first sending as
// lost until it arrives.
func (d *Detector) hear(s *sensor, home *subregion, h *report.Header) {
	periods := h.Period + 1 - s.heard
	if s.latest.lost {
		s.misses++
	}
	s.latest = s.next
	if periods > 1 && s.next.lost {
		s.latest = sending{}
		s.misses++
	}
	s.misses *= float32(math.Pow(1-1.0/missesFor, float64(periods)))
	s.inPrimary <<= periods
	s.heard, s.position = h.Period+1, positionOf(h)
	s.next = sending{at: d.plan.TimeOf(h.Slot).Add(d.plan.Period), from: s.position, lost: true}
	if s.erratic(home) {
		s.next.class = erraticOrdinary
	}
	home.census.add(s.next, 1)
}

// owed returns the sensor's first sending of a period, if the census has it.
func (s *sensor) owed(period roster.Period) *sending {
	switch {
	case period == s.heard-1 && s.latest.at != 0:
		return &s.latest
	case period == s.heard && s.next.at != 0:
		return &s.next
	}
	return nil
}

// learn tells the census what a first sending held, where it set out, and whether
// it now counts as lost. The place matters as much as the content: a sensor that has
// walked into a flood has alarming readings and bad weather, and neither belongs
// to where it came from.
func (d *Detector) learn(first *sending, content class, from position, lost bool) {
	known := sending{at: first.at, from: from, class: max(first.class, content), lost: lost}
	if known.class == erraticOrdinary && content == alarming {
		known.class = erraticAlarming
	}
	d.subregion(int(first.from.subregion)).census.add(*first, -1)
	d.subregion(int(known.from.subregion)).census.add(known, 1)
	*first = known
}
