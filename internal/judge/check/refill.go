package check

import (
	"time"

	"example.com/levee/api"
)

// A control process that has lost its disk reads a subregion again from the holders. Hours of readings
// cannot cross a narrow link within recovery, so the time for which such a link is full does not count.

// LinkFull tells that, up to a moment, the link of one of a subregion's holders has been full for so long with what that node sent.
// No time may be told twice.
func (c *Checker) LinkFull(subregion int, at api.Time, long time.Duration) {
	p, due := &c.history.subregions[subregion], api.Time(0)
	for _, f := range c.history.controls {
		if f.destroys() && f.to <= at {
			due = max(due, p.refilledBy, f.unrecovered().to)
		}
	}
	if at-millis(long) < due {
		p.refilledBy = due + millis(long)
	}
}

// awaitsRefill reports whether a part lists as a gap a reading that may still be on its way to an empty control process.
func (j *judge) awaitsRefill(r *reading, p *part) bool {
	return r.gap == j.stamp && p.flight.from <= j.history.subregions[p.Subregion].refilledBy
}
