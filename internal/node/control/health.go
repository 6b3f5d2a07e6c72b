package control

import (
	"fmt"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/availability"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// health is whether a process is doing its work, and since when.
type health struct {
	well  bool
	since roster.Time
}

func (h *health) observe(now roster.Time, well bool) {
	if well != h.well || h.since == 0 {
		h.well, h.since = well, now
	}
}

func (h *health) wellFor(now roster.Time, d time.Duration) bool {
	return h.well && now.Sub(h.since) >= d
}

func (h *health) outFor(now roster.Time, d time.Duration) bool {
	return !h.well && now.Sub(h.since) >= d
}

// The levels of a node-down alarm. One that goes from impaired to down asks again.
const (
	levelImpaired = iota + 1
	levelDown
)

// watchNode raises an alarm while a subregion's storage node is down or impaired.
func (n *Node) watchNode(sub *subregion) {
	facts := n.facts(sub)
	state := facts.Storage.State()
	sub.health.observe(n.now, state == availability.Up)
	patience, level := downAfter, levelImpaired
	if facts.Storage == availability.RadioCut {
		patience += alarm.RadioPatience(n.Plan, sub.index)
	} else if state == availability.Down {
		level = levelDown
	}
	switch {
	case !n.owned.Contains(sub.index) || !n.settled():
	case sub.health.wellFor(n.now, upAfter):
		n.end(sub, api.NodeDown, "")
	case sub.health.outFor(n.now, patience) && (state == availability.Down || state == availability.Impaired):
		n.raise(sub, alarm.Finding{Kind: api.NodeDown, Extent: alarm.Extent{Level: level},
			Reason: fmt.Sprintf("Subregion %d is unavailable: %s.", sub.index, facts.Explain(facts.Storage, sub.index))})
	}
}

// watchIsolation records that the process cannot reach most of its storage nodes.
// A process that can ends the alarm, whichever raised it.
func (n *Node) watchIsolation(sub *subregion) {
	switch {
	case !n.Isolated():
		n.endAfter(sub, alarm.Isolation, "", 0)
	case sub.health.outFor(n.now, downAfter) && n.now.Sub(max(n.started, n.Plan.Start)) >= settleAfter &&
		sub.alarms.Standing(api.NodeDown, "") == nil && sub.alarms.Standing(alarm.Isolation, "") == nil:
		n.raise(sub, alarm.Finding{Kind: alarm.Isolation,
			Reason: fmt.Sprintf("Control process %d cannot reach most of its storage nodes. It may be the one that is cut off.", n.Index)})
	}
}

// SawControl tells the process whether another control process answers. Control
// processes share no link, so the host asks, about once a second.
func (n *Node) SawControl(now roster.Time, index int, answers bool) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.controls[index] == nil {
		n.controls[index] = new(health)
	}
	other, who := n.controls[index], message.Addr{Role: message.Control, Index: index}.String()
	other.observe(n.now, answers)
	switch keeper := n.ownedSubregions()[0]; {
	case !n.settled():
	case other.wellFor(n.now, upAfter):
		n.end(keeper, api.ControlDown, who)
	case other.outFor(n.now, downAfter):
		owned := n.Plan.Owned(index)
		n.raise(keeper, alarm.Finding{Kind: api.ControlDown, Cause: who, Process: who,
			Reason: fmt.Sprintf("Control %d, a replica for subregions %v, is down or cut off.", index, api.Span(owned.First, owned.Last))})
	}
}
