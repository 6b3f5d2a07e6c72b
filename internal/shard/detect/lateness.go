package detect

import (
	"math"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A relay that holds a first sending back does the harm of one that drops it, so a late one counts as lost.
//
// No server's clock says what is late. A storage node logs reports in the order in which it hears them, and a chain is
// read in its order. So a sending came after the slot of every reading that is before it in its chain. Whatever delays
// storage, the backhaul or the control center delays them all, and changes nothing.
//
// An alarming reading is late only if its own sensor lost patience too, and sent it again. Then no wrong date on it, or
// on other reports, is enough to blame a relay. Ordinary readings need no resend to be late, which only adds to the weather.
//
// Honest relays take no note of a first sending that is past the deadline. So the notes end at the relay that held
// it, just as they do at one that dropped it, and those that carried it afterwards are never charged.

// logClock is the times of the two newest readings in the chain that is being read.
type logClock struct {
	chain          signedlog.Incarnation
	newest, second roster.Time
}

func (c *logClock) note(taken roster.Time) {
	if taken != c.newest {
		c.second = max(c.second, min(c.newest, taken))
	}
	c.newest = max(c.newest, taken)
}

// BeginBatch must be called before the reports of each batch in storage node logger's log. Only a chain
// is read in its order: a new one passes a backlog, whose readings are none the later for that.
func (d *Detector) BeginBatch(logger int, chain signedlog.Incarnation) {
	if d.followed.Contains(logger) && d.subregion(logger).clock.chain != chain {
		d.subregion(logger).clock = logClock{chain: chain}
	}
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
	if log.index == h.Subregion && log.clock.second.Sub(setOut) > d.schedule.Deadline(metres/d.plan.Range) {
		return late
	}
	return inTime
}

// timingOfReading is timingOf for any sending of a reading.
func (d *Detector) timingOfReading(log *subregion, h *report.Header) timing {
	switch taken := d.plan.TimeOf(h.Slot); {
	case h.Attempt > 0:
		return notYet
	case h.Alarming(d.plan):
		return d.timingOf(log, h, taken)
	default:
		// An ordinary report does not pick the relays that wake soonest, so it is slower by more than this.
		return d.timingOf(log, h, taken.Add(d.schedule.WakeTime()))
	}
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
