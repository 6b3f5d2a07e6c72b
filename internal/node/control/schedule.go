package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/control/availability"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/roster"
)

const (
	// Each node is looked after once a heartbeat, in one of its beats, so that
	// the work is spread and queries never queue behind all of it.
	heartbeat = time.Second
	beats     = 10

	checkpointEvery = 30 * time.Second
	// settleAfter is how long after a start, of the process or the network,
	// trouble is not yet an incident.
	settleAfter = 15 * time.Second
	// stragglerWait is how long a starting process waits for the slower half of
	// its subregions, since a captured node could feed it for ever. Those
	// subregions are unavailable meanwhile in any case.
	stragglerWait = 15 * time.Second
)

type schedule struct {
	beatAt, lastBeat, checkpointAt roster.Time
	beat                           int
	// blindAt is when the process was last held up or cut off.
	blindAt roster.Time
	// halfReady is when half the subregions had caught up.
	halfReady roster.Time
	// recordsAt is when a fetch last brought something new of an office log.
	recordsAt roster.Time
}

// Due returns when Tick must next be called. Any other call may move it.
func (n *Node) Due() roster.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.clock.WallAt(max(n.now, min(n.schedule.beatAt, n.probes.due(), n.gossip.Due(), n.deadline.next)))
}

// Tick does the work that has come due.
func (n *Node) Tick(now roster.Time) {
	n.lock(now)
	defer n.mu.Unlock()
	n.tickRevisions()
	n.probes.tick()
	n.passDeadlines()
	if n.now < n.schedule.beatAt {
		return
	}
	if n.now.Sub(n.schedule.lastBeat) > downAfter/2 {
		// This process was held up, so what it missed is no one else's fault.
		n.schedule.blindAt = n.now
	}
	n.schedule.lastBeat, n.schedule.beatAt = n.now, n.now.Add(heartbeat/beats)
	n.schedule.beat++
	for i := n.schedule.beat % beats; i < len(n.nodes); i += beats {
		n.tendNode(n.nodes[i])
	}
	for i := n.schedule.beat % beats; i < len(n.subregions); i += beats {
		n.tendSubregion(n.subregions[i])
	}
	n.inquiries.fail(func(q *inquiry) bool { return n.now >= q.deadline })
	n.office.confirm(n.now, n.patience())
	n.follower.takeTurns()
	if n.Isolated() {
		n.schedule.blindAt = n.now
	}
	if n.Ready() {
		n.sealer.work(n.ownedSubregions(), n.agreement.time)
	} else {
		n.checkReady()
	}
	if n.schedule.beat%beats == 0 {
		n.everyHeartbeat()
	}
}

func (n *Node) everyHeartbeat() {
	n.probes.survey()
	n.watchClock()
	n.watchAgreement()
	n.office.pushAgain(n.Out)
	if n.Ready() {
		n.watchLosses()
	}
	if n.now >= n.schedule.checkpointAt {
		n.schedule.checkpointAt = n.now.Add(checkpointEvery)
		n.checkpoint()
	}
}

func (n *Node) tendNode(node *storageNode) {
	if !node.down && node.replied != 0 {
		for _, h := range node.holders {
			n.catchUp(h)
			n.follower.offer(h)
		}
	}
	n.probes.beat(node)
	n.tendSegments(node)
}

func (n *Node) tendSubregion(sub *subregion) {
	n.watchNode(sub)
	n.expire(sub)
	n.tendHistory(sub)
	n.pinner.tend(n.now, sub)
	for _, backup := range sub.holders[1:] {
		n.follower.countStall(backup)
	}
	if !n.owned.Contains(sub.index) {
		return
	}
	n.watchIsolation(sub)
	n.watchStuck(sub)
	n.watchDanger(sub)
	// An impaired node is audited too, so that it is fit the moment it recovers.
	state := n.condition(sub).State()
	if (state == availability.Up || state == availability.Impaired) && n.clock.Verdict() != clock.Unchecked {
		n.auditor.audit(sub)
		n.auditor.challenge(sub, n.Watermark(n.now))
	}
	if n.settled() {
		n.watchSilence(sub)
	}
}

// settled reports whether the process has had a clear view of a running network for a while.
func (n *Node) settled() bool {
	return n.Ready() && n.now.Sub(max(n.started, n.schedule.blindAt, n.Plan.Start)) >= settleAfter
}

func (n *Node) checkReady() {
	behind := 0
	for _, sub := range n.subregions {
		if n.owned.Contains(sub.index) && n.condition(sub) == availability.Available && sub.audit.audited() == 0 || slices.ContainsFunc(sub.holders, n.unread) {
			behind++
		}
	}
	if 2*behind <= len(n.subregions) && n.schedule.halfReady == 0 {
		n.schedule.halfReady = n.now
	}
	caughtUp := behind == 0 || n.schedule.halfReady != 0 && n.now.Sub(n.schedule.halfReady) > stragglerWait
	if caughtUp && !n.recordsComing() {
		n.ready.Store(true)
		n.Log.Info("caught up", "after", n.now.Sub(n.started))
	}
}

// recordsComing reports whether alarms and operators' actions are still being read. They bear no
// label that could say so. Only the control center writes them, so no node can feed it those for ever.
func (n *Node) recordsComing() bool {
	claimsMore := func(h *holder) bool { return h.office.Credible() }
	return n.now.Sub(max(n.started, n.schedule.recordsAt)) < stallPatience &&
		slices.ContainsFunc(n.ownedSubregions(), func(sub *subregion) bool { return slices.ContainsFunc(sub.holders, claimsMore) })
}

// unread reports whether a holder may have something that this process has
// not read since it started. Links take a moment to come up, so a node counts
// as down only after a few heartbeats.
func (n *Node) unread(h *holder) bool {
	givenUp := h.node.down && n.now.Sub(n.started) > 3*heartbeat+4*n.RoundTrip() ||
		h.lagging && h.queuedAt == 0 && n.now.Sub(max(h.progressAt, h.behindSince.Add(h.waited))) > progressWindow
	return h.fresh == 0 && !givenUp
}
