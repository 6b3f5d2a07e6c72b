package control

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/alarm"
)

const (
	// Trouble must last for downAfter before it is an incident, and be gone for
	// upAfter before that is over, so that a slow node does not chatter.
	downAfter = 5 * time.Second
	upAfter   = 5 * time.Second
	// detectorCause is the cause of alarms that rest on statistics.
	detectorCause = "losses"
)

// raise says that some trouble stands, and end that it does not. Both record
// only changes, so a watcher calls one or the other on every heartbeat.
func (n *Node) raise(sub *subregion, f alarm.Finding) {
	if e := sub.alarms.Raise(n.now, f); e != nil {
		n.record(sub, record{Event: e}, nil)
	}
}

func (n *Node) end(sub *subregion, kind api.AlarmKind, cause string) {
	n.endAfter(sub, kind, cause, upAfter)
}

func (n *Node) endAfter(sub *subregion, kind api.AlarmKind, cause string, hold time.Duration) {
	if e := sub.alarms.End(n.now, kind, cause, hold); e != nil {
		n.record(sub, record{Event: e}, nil)
	}
}

// Episodes returns the alarm history of the subregions that the process answers for.
func (n *Node) Episodes() (all []alarm.Episode) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, sub := range n.ownedSubregions() {
		all = append(all, sub.alarms.Episodes()...)
	}
	return all
}

// watchLosses records what the detector has found.
func (n *Node) watchLosses() {
	findings := n.detector.Findings(n.now, func(s int) bool {
		return n.followed.Contains(s) && n.subregion(s).health.well && !n.node(s).faltered
	})
	for _, node := range n.nodes {
		node.faltered = false
	}
	for _, f := range findings {
		if !n.owned.Contains(f.Subregion) {
			continue
		}
		sub := n.subregion(f.Subregion)
		if f.Over {
			n.endAfter(sub, api.Misbehaviour, detectorCause, 0)
			continue
		}
		n.record(sub, record{Event: &alarm.Event{At: n.now, Step: alarm.Raise, Since: f.Since, Suspects: f.Suspects, Weights: f.Weights,
			Finding: alarm.Finding{Kind: api.Misbehaviour, Cause: detectorCause, Reason: f.Reason}}}, nil)
	}
}
