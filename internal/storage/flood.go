package storage

import (
	"math"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// A batch costs the same for one alarming reading as for several, and in a deep flood that is most of what a node does.
// So they wait for each other there, until the oldest is roster.FloodWait old.

const (
	// deepFlood is the least of them a second for that. With fewer, most would wait in vain.
	deepFlood = 1.5
	// deepShare is their least share of a crowded subregion's readings. Sensors expect the wait from a little less.
	deepShare = 0.225
	// floodMemory is about how far back the rate is taken.
	floodMemory = 10 * time.Second
)

// floodGauge is the rate at which the node has lately heard new alarming readings.
type floodGauge struct {
	perSecond float64
	at        steady.Time
}

func (g *floodGauge) rate(now steady.Time) float64 {
	return g.perSecond * math.Exp(-now.Sub(g.at).Seconds()/floodMemory.Seconds())
}

func (g *floodGauge) count(now steady.Time) {
	g.perSecond, g.at = g.rate(now)+1/floodMemory.Seconds(), now
}

func (n *Node) inDeepFlood() bool {
	readings := float64(n.Plan.Sensors[n.Index]) / n.Plan.Period.Seconds()
	return n.flood.rate(n.now) >= max(deepFlood, deepShare*readings)
}

// sharesNextBatch reports whether a repeat, which might otherwise have a batch at once, waits for the next that a first sending
// brings. A deep flood has one or two of those a second. A pack from a sensor's backlog is late anyway. Resends and
// couriers' reports wait only while batches are slow, since nearly all of them then come for want of a receipt.
func (n *Node) sharesNextBatch(h *report.Header) bool {
	repeat := h.Attempt > 0 || !h.HasReading
	slow := n.now < n.slowUntil || n.stuck() != nil
	return repeat && (slow || h.Attempt >= report.Recalled) && n.inDeepFlood()
}

// gathersUntil returns how long an alarming reading may wait for others. No clock makes that longer than FloodWait.
func (n *Node) gathersUntil(h *report.Header) steady.Time {
	if h.Attempt > 0 || !n.inDeepFlood() {
		return n.now
	}
	age := max(0, n.leveeTime().Sub(n.Plan.TimeOf(h.Slot)))
	// On a slow link the slowest readings are those that lose a packet there, however soon they came. That costs a round trip.
	return n.now.Add(roster.FloodWait - n.usual/2 - age)
}
