package storage

import (
	"math"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A node that is cut from only its radio still answers probes, so it must
// notice for itself. Only a round trip counts as contact, which shows a cut in
// either direction. Ordinary traffic makes enough of them, and the node asks for
// one when it has had none for a while.
const (
	// denseLimit, with queuedFor, is within the promised 3 s. It holds where a
	// node has denseNeighbours in range on average, and so nearly always some.
	denseLimit      = 2500 * time.Millisecond
	denseNeighbours = 8
	// Where sensors are sparser, the limit is the time in which quietReports reports are due,
	// and quietLimit at least. That also bounds the wait for a report.
	quietLimit   = 9 * time.Second
	quietReports = 9
	// With fewer than fewNeighbours, the sensors often all walk out of range. The
	// quiet limit then grows by voidTime for each time over that they fall short.
	fewNeighbours = 12
	voidTime      = 45 * time.Second
	longestQuiet  = 10 * time.Minute
	// A node hails its neighbours hails times in the second half of the limit.
	hails = 6
)

// radioContact is how lately the node has reached a sensor, and heard a report.
type radioContact struct {
	limit, quiet time.Duration
	// last is when a sensor acknowledged one of the node's frames.
	last, heard, hailed steady.Time
}

func newRadioContact(now steady.Time, plan *roster.Plan, s int) radioContact {
	area := plan.Length * plan.Width
	neighbours := float64(plan.Sensors[s]) * min(area, 2*plan.Range*plan.Width, math.Pi*plan.Range*plan.Range) / area
	void := time.Duration(min(float64(voidTime)*(fewNeighbours/neighbours-1), float64(longestQuiet)))
	quiet := max(quietLimit, quietReports*plan.Period/time.Duration(plan.Sensors[s]), void)
	c := radioContact{limit: quiet, quiet: quiet, last: now.Add(-quiet), heard: now.Add(-quiet)}
	if neighbours >= denseNeighbours {
		c.limit = denseLimit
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
