package control

import (
	"slices"
	"time"
)

// currentFor is how long records that were whole still give the next number. Replicas differ for a moment after each record.
const currentFor = 30 * time.Second

// current reports whether the process is in a position to know of the alarms that other replicas raise in a subregion.
// One that is not must not count on from those that it has, or it would give a new alarm the id of another.
func (c *comparer) current(sub *subregion) bool {
	if slices.ContainsFunc(sub.holders, c.recordsRead) || c.whole(sub) {
		return true
	}
	at := c.state(sub).wholeAt
	return at != 0 && c.clock.Steady().Sub(at) < currentFor
}
