package storage

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A node that is cut from only its radio still answers probes, so it must
// notice for itself. Only a round trip counts as contact, which shows a cut in
// either direction. Ordinary traffic makes enough of them, and the node asks for
// one when it has had none for a while.

// A node hails its neighbours so many times in the second half of its limit.
const hails = 6

// radioContact is how lately the node has reached a sensor, and heard a report.
type radioContact struct {
	limit, quiet time.Duration
	// last is when a sensor acknowledged one of the node's frames.
	last, heard, hailed steady.Time
}

func newRadioContact(now steady.Time, plan *roster.Plan, s int, canHail bool) radioContact {
	quiet, limit, lull := plan.RadioQuiet(s)
	c := radioContact{limit: limit, quiet: quiet, last: now.Add(-quiet), heard: now.Add(-quiet)}
	if !canHail { // it can only wait for a report
		c.limit += lull
	}
	return c
}

func (c *radioContact) lost(now steady.Time) bool {
	return now.Sub(c.last) >= c.limit || now.Sub(c.heard) >= c.quiet
}

// hailDue slows once contact is lost, since sensors may still hear a deaf node, and pay for it.
func (c *radioContact) hailDue() steady.Time {
	if c.hailed.Sub(c.last) >= c.limit {
		return c.hailed.Add(time.Second)
	}
	return max(c.last.Add(c.limit/2), c.hailed.Add(c.limit/2/hails))
}

// Reached tells the node that a sensor has acknowledged one of its frames.
func (n *Node) Reached(now roster.Time) {
	n.advance(now)
	n.radio.last = max(n.radio.last, n.arrival())
}

func (n *Node) hailDue() steady.Time {
	if n.Hail == nil {
		return steady.Never
	}
	return n.radio.hailDue()
}

func (n *Node) keepContact() {
	if n.now >= n.hailDue() {
		n.radio.hailed = n.now
		n.Hail()
	}
}
