package detect

import (
	"math"

	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

// sensor is what the detector remembers of each.
type sensor struct {
	// heard is one more than the latest period with a reading, and place is
	// where that was. noted and carried are likewise one more
	// than the latest periods whose notes and block were taken.
	heard, noted, carried network.Period
	place
	// misses counts its lost first sendings, and fades over missesFor periods.
	misses float32
	// early is one more than the latest period that it reported ahead of time.
	early network.Period
	// inPrimary has bit n set if the primary logged period heard-1-n.
	inPrimary uint64
	// latest and next are the first sendings of periods heard-1 and heard. One
	// that was not owed has no time.
	latest, next sending
}

// stored reports whether the primary has logged the reading, or may have done so unnoticed.
func (s *sensor) stored(p network.Period) bool {
	age := s.heard - 1 - p
	return p < s.early || age >= 64 || age >= 0 && s.inPrimary>>age&1 != 0
}

const missesFor = 16

// erratic reports whether the sensor has lately lost far more than the others.
// A captured one can skip its own first sendings, to feign weather or an attack.
// The rule looks only at the past, so leaving it out favours no class.
func (s *sensor) erratic(home *subregion) bool {
	return float64(s.misses) > 1.5+2*missesFor*home.bookmaker.ahead[0].usualLoss(0)
}

// hear moves on to a later period, and counts the next one's first sending as
// lost until it arrives.
func (d *Detector) hear(s *sensor, home *subregion, h *report.Header) {
	periods := h.Period + 1 - s.heard
	if s.latest.lost {
		s.misses++
	}
	if s.latest = s.next; periods > 1 && s.next.lost {
		s.latest = sending{}
		s.misses++
	}
	s.misses *= float32(math.Pow(1-1.0/missesFor, float64(periods)))
	s.inPrimary <<= periods
	s.heard, s.place = h.Period+1, placeOf(h)
	s.next = sending{at: d.plan.TimeOf(h.Slot).Add(d.plan.Period), from: s.place, lost: true}
	if s.erratic(home) {
		s.next.class = erraticOrdinary
	}
	home.census.add(s.next, 1)
}

// learn tells the census what one of the sensor's readings held, and whether its
// first sending has now arrived.
func (d *Detector) learn(s *sensor, period network.Period, content class, arrived bool) {
	var first *sending
	switch period {
	case s.heard - 1:
		first = &s.latest
	case s.heard:
		first = &s.next
	}
	if first == nil || first.at == 0 {
		return
	}
	class := max(first.class, content)
	if class == erraticOrdinary && content == alarming {
		class = erraticAlarming
	}
	d.subregion(int(first.from.subregion)).census.amend(first, class, first.lost && !arrived)
}
