package check

import (
	"slices"
	"time"

	"example.com/levee/api"
)

// A control process that has lost its disk reads a subregion again from the holders. Hours of readings
// cannot cross a narrow link within recovery, so the time for which such a link is full does not count.

// LinkFull tells that, up to a moment, the link of one of a subregion's holders has been full for so long with what that node sent.
// No time may be told twice. The replicas are those of its shard.
func (c *Checker) LinkFull(subregion int, replicas []int, at api.Time, long time.Duration) {
	p, due := &c.history.subregions[subregion], api.Time(0)
	for _, f := range c.history.controls {
		if f.empties(replicas...) && f.to <= at {
			due = max(due, p.refilledBy, f.unrecovered().to)
		}
	}
	if at-millis(long) < due {
		p.refilledBy, p.replicas = due+millis(long), replicas
	}
}

// awaitsRefill reports whether a part lists as a gap a reading that may still be on its way to an empty control process.
func (j *judge) awaitsRefill(r *reading, p *part) bool {
	sub := &j.history.subregions[p.Subregion]
	keptItsDisk := p.server != nil && slices.Contains(sub.replicas, *p.server) &&
		!slices.ContainsFunc(j.history.controls, func(f *fault) bool { return f.empties(*p.server) })
	return r.gap == j.stamp && p.flight.from <= sub.refilledBy && !keptItsDisk
}

// empties reports whether a control fault took the disk of one of some processes.
func (f *fault) empties(controls ...int) bool {
	return f.destroys() && slices.ContainsFunc(controls, func(c int) bool { return f.mayBeOf(&c) })
}
