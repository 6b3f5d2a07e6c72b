package clock

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// creep is how far the wall clock has moved from the storage nodes', by steps too small to be jumps.
type creep struct {
	// lead is storage's at the last review, if known, and compared the wall clock's reading then.
	lead     time.Duration
	known    bool
	compared roster.Time
	// thisRound and lastRound are what the wall clock has gained in the sensors' rounds.
	thisRound, lastRound time.Duration
}

// follow takes the storage nodes' lead. A large step is their own, since the wall clock's would be a jump. But
// that can have gained as much as it has advanced, in this review's time and the last's.
func (c *creep) follow(wall roster.Time, lead time.Duration, known bool) {
	if gain := c.lead - lead; known && c.known && -Tolerance <= gain && gain <= Tolerance+2*wall.Sub(c.compared) {
		c.thisRound += gain
	}
	c.lead, c.known, c.compared = lead, known, wall
}

func (c *creep) nextRound() { c.lastRound, c.thisRound = c.thisRound, 0 }

// gained returns how far the wall clock has crept ahead since the sensors' last verdict began to form.
func (c *creep) gained() time.Duration { return c.lastRound + c.thisRound }

// marked reports whether that is more than the jitter of a round trip explains.
func (c *creep) marked() bool { return c.gained().Abs() > Tolerance/2 }

// outdates reports whether the sensors' word for the wall clock must give way to storage's. Either the
// clock has crept since they gave it, or storage calls it wrong by no more than the delay of their reports can hide.
func (c *creep) outdates(p *poll) bool {
	return p.verdict == InStep && (c.marked() || Tolerance < c.lead.Abs() && -p.behind-Tolerance/2 <= c.lead && c.lead <= promptWithin)
}
