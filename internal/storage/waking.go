package storage

import (
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// The radio goes on taking frames while its node is held up. So a node that wakes finds every sending of each reading
// of that time, and the couriers' reports about it. The control center would have to read them all before the subregion
// is available. The node therefore logs each such reading once, as it does while it is cut off.
//
// What it passes over gets no answer, so a forgery that takes the true report's place only delays that: the sensor
// fares as if the node had been off. The detector draws nothing from such a time. See journal/resends-once.md.

// waking is what the node has logged of the input that waited for it.
type waking struct {
	// wokeAt is when it last came back from being held up for a Lapse or more. It reads what has waited within another.
	wokeAt steady.Time
	// waited has the value of each reading from before then that it has logged since.
	waited map[report.Claim]roster.Value
}

// takeOnWaking reports whether a report that the gateway has heard is worth logging.
func (n *Node) takeOnWaking(e *entry) bool {
	awake := n.now.Sub(n.wokeAt)
	if awake >= steady.Lapse {
		n.waited = nil
		return true
	}
	if !e.HasReading {
		return !n.tellsOnlyOfWaited(e)
	}
	claim := e.Claim(n.Plan)
	if value, logged := n.waited[claim]; logged {
		return value != e.Value
	}
	if n.leveeTime().Sub(n.Plan.TimeOf(e.Slot)) > awake {
		n.waited[claim] = e.Value
	}
	return true
}

// tellsOnlyOfWaited reports whether a courier's report has nothing but the digest of a reading that has been logged.
func (n *Node) tellsOnlyOfWaited(e *entry) bool {
	r, err := report.Parse(n.Plan, e.encoded)
	if err != nil {
		return false
	}
	claims := r.Block.Claims()
	if len(claims) != 1 {
		return false
	}
	_, logged := n.waited[claims[0]]
	return logged
}
