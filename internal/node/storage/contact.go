package storage

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// A node that is cut from only its radio, or only its backups, still answers
// probes, so it must notice for itself. Only a round trip counts as contact,
// which shows a cut in either direction. Ordinary traffic makes enough of
// them, and the node asks for one when it has had none for a while.
const (
	// backupLimit, with a round trip over both nodes' backhauls, is how long a node may be without a
	// backup's reply. The rest of the promised 3 s is for it to be held up.
	backupLimit = 2800 * time.Millisecond
	// pingAfter is a little longer than a busy node takes from one batch to the next.
	pingAfter = 1300 * time.Millisecond
	pingEvery = 400 * time.Millisecond
	// pingBy leaves time for a few pings, however long the round trip.
	pingBy = backupLimit - 3*pingEvery

	// denseLimit, with queuedFor, is within the promised 3 s. It holds where a
	// node has denseNeighbours in range on average, and so always some.
	denseLimit      = 2500 * time.Millisecond
	denseNeighbours = 16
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
	last, heard, hailed roster.Time
}

func newRadioContact(now roster.Time, plan *roster.Plan, s int) radioContact {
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

func (c *radioContact) lost(now roster.Time) bool {
	return now.Sub(c.last) >= c.limit || now.Sub(c.heard) >= c.quiet
}

// hailDue slows once contact is lost, since sensors may still hear a deaf node, and pay for it.
func (c *radioContact) hailDue() roster.Time {
	if c.hailed.Sub(c.last) >= c.limit {
		return c.hailed.Add(time.Second)
	}
	return max(c.last.Add(c.limit/2), c.hailed.Add(c.limit/2/hails))
}

// backupContact is how lately a backup has replied.
type backupContact struct {
	// last is when the node sent the newest message that one has replied to. A
	// reply may wait unread while the node is held up, so its arrival proves less.
	last, pinged roster.Time
	// trip is the shortest round trip to each backup, or 0.
	trip [2]time.Duration
	// each is the same time as last, for each backup by itself.
	each [2]roster.Time
	// unconfirmed is when the first batch was flushed since a backup last confirmed one, or 0.
	unconfirmed roster.Time
}

func (c *backupContact) replied(now roster.Time, backup int, sent roster.Time) {
	c.last, c.each[backup] = max(c.last, sent), max(c.each[backup], sent)
	if trip := now.Sub(sent) | 1; c.trip[backup] == 0 || trip < c.trip[backup] {
		c.trip[backup] = trip
	}
}

func (c *backupContact) roundTrip() message.Trip {
	return min(message.Trip(max(c.trip[0], c.trip[1])), 2*message.LongestTrip)
}

// lost also holds while backups reply to pings but store nothing.
func (c *backupContact) lost(now roster.Time) bool {
	return c.last == 0 || now.Sub(c.last) >= backupLimit+time.Duration(c.roundTrip()) || c.unconfirmed != 0 && now.Sub(c.unconfirmed) > stallLimit
}

func (c *backupContact) pingDue() roster.Time {
	return max(c.last.Add(min(pingAfter+time.Duration(c.roundTrip()), pingBy)), c.pinged.Add(pingEvery))
}

// Reached tells the node that a sensor has acknowledged one of its frames.
func (n *Node) Reached(now roster.Time) {
	n.advance(now)
	n.radio.last = max(n.radio.last, n.arrival())
}

func (n *Node) contactDue() roster.Time {
	if n.Hail == nil {
		return max(n.now, n.backed.pingDue())
	}
	return max(n.now, min(n.backed.pingDue(), n.radio.hailDue()))
}

func (n *Node) keepContact() {
	if n.now >= n.backed.pingDue() {
		n.backed.pinged = n.now
		for _, backup := range n.backups {
			n.Out.Send(storageAddr(backup), &message.Message{Ping: n.now})
		}
	}
	if n.Hail != nil && n.now >= n.radio.hailDue() {
		n.radio.hailed = n.now
		n.Hail()
	}
}

// takePong ignores a time at which the node cannot have pinged.
func (n *Node) takePong(from int, sent roster.Time) {
	if backup := slices.Index(n.backups, from); backup >= 0 && 0 < sent && sent <= n.backed.pinged {
		n.backed.replied(n.now, backup, sent)
	}
}
