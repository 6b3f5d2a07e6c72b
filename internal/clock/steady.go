// Package clock turns a machine's clocks into the time that a control node is given.
package clock

import (
	"time"

	"example.com/levee/internal/network"
)

// Steady follows the wall clock, but rides out a step backwards at half speed.
// A control node's time never goes back, so on the wall clock its deadlines,
// probes and audits would stand still for the length of the step.
type Steady struct {
	// last is the previous reading, and lastElapsed the monotonic time of it.
	last        network.Time
	lastElapsed time.Duration
}

// Read returns the time, given the wall clock and a monotonic one.
func (c *Steady) Read(wall network.Time, elapsed time.Duration) network.Time {
	c.last, c.lastElapsed = max(wall, c.last.Add((elapsed-c.lastElapsed)/2)), elapsed
	return c.last
}
