package control

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/availability"
	"example.com/levee/internal/network"
)

const (
	// A node must be out for downAfter before it is an incident, and well for
	// upAfter before that is over, so that a slow node does not chatter.
	downAfter = 5 * time.Second
	upAfter   = 5 * time.Second
	// silentPeriods in a row raise a silence alarm: one may still be on its way.
	silentPeriods = 2
	// detectorCause is the cause of alarms that rest on statistics.
	detectorCause = "losses"
)

// alarms is a subregion's recorded events, and what this process sees now.
type alarms struct {
	subregion int
	events    []alarm.Event
	actions   []api.Action
	// episodes and covered follow from events, unless stale. Neither is ever changed in place.
	episodes []alarm.Episode
	covered  []alarm.Doubt
	stale    bool

	// well is whether the subregion could be answered for, and since when.
	well  bool
	since network.Time
	// An incident is raised once, as this process first sees it. A replica that
	// sees otherwise may end it, and the two must not then take turns.
	raisedDown   bool
	raisedSilent int
	// outAt is when the node was last seen to have been out for downAfter.
	outAt network.Time
}

func (a *alarms) add(e alarm.Event) { a.events, a.stale = append(a.events, e), true }

func (a *alarms) history() []alarm.Episode {
	if a.stale {
		a.episodes, a.covered, a.stale = alarm.Episodes(a.subregion, a.events), nil, false
		for _, e := range a.episodes {
			a.covered = append(a.covered, e.Doubts...)
		}
	}
	return a.episodes
}

func (a *alarms) doubts() []alarm.Doubt {
	a.history()
	return a.covered
}

// doubted reports whether one cause already covers a span of readings.
func (a *alarms) doubted(cause string, since, until network.Time) bool {
	return slices.ContainsFunc(a.doubts(), func(d alarm.Doubt) bool { return d.Cause == cause && d.Since <= since && until <= d.Until })
}

// standing returns the open episode that a cause holds open, or nil.
func (a *alarms) standing(kind api.AlarmKind, cause string) *alarm.Episode {
	all := a.history()
	for i := range all {
		if all[i].Kind == kind && slices.Contains(all[i].Causes, cause) {
			return &all[i]
		}
	}
	return nil
}

// dealtWith reports whether a cheat stands accused, or was cleared after this deed.
func (a *alarms) dealtWith(who string, deed network.Time) bool {
	return slices.ContainsFunc(a.history(), func(e alarm.Episode) bool { return slices.Contains(e.Proven, who) && e.Closed >= deed })
}

func (n *Node) raise(sub *subregion, kind api.AlarmKind, reason string) {
	n.record(sub, record{Event: &alarm.Event{At: n.now, Kind: kind, Step: alarm.Raise, Reason: reason}}, nil)
}

// end closes an alarm that had opened by a given time.
func (n *Node) end(sub *subregion, kind api.AlarmKind, cause string, openedBy network.Time) {
	if e := sub.standing(kind, cause); e != nil && e.Opened <= openedBy {
		n.record(sub, record{Event: &alarm.Event{At: n.now, Kind: kind, Step: alarm.End, Cause: cause}}, nil)
	}
}

// steady reports whether the subregion has been well for some time.
func (n *Node) steady(sub *subregion, d time.Duration) bool {
	return sub.well && n.now.Sub(sub.since) >= d
}

func (n *Node) watchNode(sub *subregion) {
	facts := n.facts(sub)
	state := facts.Storage.State()
	if well := state == availability.Up; well != sub.well || sub.since == 0 {
		sub.well, sub.since = well, n.now
	}
	out := !sub.well && n.now.Sub(sub.since) >= downAfter && n.settled()
	if out {
		sub.outAt = n.now
	}
	switch {
	case !n.owned.Contains(sub.index) || !n.settled():
	case n.steady(sub, upAfter):
		sub.raisedDown = false
		n.end(sub, api.NodeDown, "", n.now.Add(-upAfter))
	case out && state != availability.CatchingUp && !sub.raisedDown:
		if sub.raisedDown = true; sub.standing(api.NodeDown, "") == nil {
			n.raise(sub, api.NodeDown, fmt.Sprintf("Subregion %d is unavailable: %s.", sub.index, facts.Explain(facts.Storage, sub.index)))
		}
	}
}

// watchIsolation records that the process cannot reach most of its storage nodes.
// A process that can ends the alarm, whichever raised it.
func (n *Node) watchIsolation(sub *subregion) {
	switch {
	case !n.Isolated():
		n.end(sub, alarm.Isolation, "", n.now)
	case !sub.well && n.now.Sub(sub.since) >= downAfter && n.now.Sub(max(n.started, n.Plan.Start)) >= settleAfter &&
		sub.standing(api.NodeDown, "") == nil && sub.standing(alarm.Isolation, "") == nil:
		n.raise(sub, alarm.Isolation, fmt.Sprintf("Control process %d cannot reach most of its storage nodes. It may be the one that is cut off.", n.Index))
	}
}

// watchSilence raises one alarm for all the sensors last heard in a subregion.
// Only hearing them again, or retiring them, ends it.
func (n *Node) watchSilence(sub *subregion) {
	owing := time.Duration(silentPeriods-1) * n.Plan.Period
	silent := n.ledger.SilentIn(sub.index, n.Watermark(n.now).Add(-owing))
	if silent == 0 {
		sub.raisedSilent = 0
		n.end(sub, api.Silence, "", n.now.Add(-upAfter))
		return
	}
	// While a node nearby is out, its own alarm accounts for the silence.
	for s := range n.Plan.Widen(network.Span{First: sub.index, Last: sub.index}, 1).All {
		if n.now.Sub(n.subregion(s).outAt) < owing+n.Plan.Lag {
			return
		}
	}
	if silent >= 2*sub.raisedSilent {
		sub.raisedSilent = silent
		n.raise(sub, api.Silence, fmt.Sprintf("At least %d of the sensors last heard in subregion %d stopped reporting. Drowned sensors can mean a breach.", silent, sub.index))
	}
}

// watchLosses records what the detector has found.
func (n *Node) watchLosses() {
	findings := n.detector.Findings(n.now, func(s int) bool { return n.followed.Contains(s) && n.subregion(s).well && !n.node(s).faltered })
	for _, node := range n.nodes {
		node.faltered = false
	}
	for _, f := range findings {
		if !n.owned.Contains(f.Subregion) {
			continue
		}
		sub := n.subregion(f.Subregion)
		if f.Over {
			n.end(sub, api.Misbehaviour, detectorCause, n.now)
			continue
		}
		n.record(sub, record{Event: &alarm.Event{At: n.now, Kind: api.Misbehaviour, Step: alarm.Raise, Cause: detectorCause,
			Since: f.Since, Suspects: f.Suspects, Reason: f.Reason}}, nil)
	}
}
