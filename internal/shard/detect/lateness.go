package detect

import (
	"math"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A relay that holds a first sending back does the harm of one that drops it, so a late one counts as lost.
//
// No server's clock says what is late. A storage node logs reports in the order in which it hears them, and a log is
// read in its order. So a sending came after the slot of every reading that is before it in the log. Whatever delays
// storage, the backhaul or the control center delays them all, and changes nothing.
//
// An alarming reading is late only if its own sensor lost patience too, and sent it again. Then no wrong date on it, or
// on other reports, is enough to blame a relay. Ordinary readings need no resend to be late, which only adds to the weather.
//
// Honest relays take no note of a first sending that is past the deadline. So the notes end at the relay that held
// it, just as they do at one that dropped it, and those that carried it afterwards are never charged.

// noteLogged takes the time of a reading in the subregion's log.
func (s *subregion) noteLogged(taken roster.Time) {
	if taken != s.logged {
		s.loggedBefore = max(s.loggedBefore, min(s.logged, taken))
	}
	s.logged = max(s.logged, taken)
}

// timing says how a first sending arrived. Where several copies did, the greatest value holds.
type timing uint8

const (
	notYet timing = iota
	late
	inTime
)

// timingOf judges a first sending that comes next in a log, and that set out at the given time.
// It goes by the second newest reading there, since one sensor can send ahead of its time.
func (d *Detector) timingOf(log *subregion, h *report.Header, setOut roster.Time) timing {
	metres := math.Abs(float64(h.X)-128) / 256 * d.plan.Length
	// One that is in a backup's log took the long way on purpose.
	if log.index == h.Subregion && log.loggedBefore.Sub(setOut) > d.schedule.Deadline(metres/d.plan.Range) {
		return late
	}
	return inTime
}

// heldUp reports whether a reading's first sending arrived, but counts as lost.
func (r *reportTrace) heldUp() bool { return r.first == late && r.made > 1 }

// chargesDelayTo reports whether a hand-off is tried for a first sending that came late. The others of that reading clear nobody:
// a resend bears no time, and may have been held too. Nor do they count against the primary, which logged what it heard.
func (r *reportTrace) chargesDelayTo(h handoff) bool {
	return r.heldUp() && h.attempt == 0 && !h.toPrimary
}

// courierHeldUp reports whether a courier's only report arrived, but counts as lost.
func (r *reportTrace) courierHeldUp() bool {
	return len(r.courierReports) == 1 && r.courierReports[0].timing == late && r.courierReports[0].first.lost
}

// countLateCouriers brings the census up to date with a courier's late reports. They bear no time, but a reading that
// was sent only once has only the couriers that were asked at its slot.
func (d *Detector) countLateCouriers(own *reportTrace) {
	for i := range own.courierReports {
		c := &own.courierReports[i]
		if c.timing != late {
			continue
		}
		reading := d.traceOf[traceID{Slot: c.about}]
		if reading == nil {
			continue
		}
		if lost := own.made > 1 && reading.made == 1 && reading.first == inTime; lost != c.first.lost {
			d.learn(&c.first, courier, c.first.from, lost)
			own.changed = true
		}
	}
}

// lost reports whether an attempt counts as lost.
func (r *reportTrace) lost(attempt uint8) bool {
	return r.arrived>>attempt&1 == 0 || attempt == 0 && r.heldUp()
}
