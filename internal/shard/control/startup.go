package control

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

const (
	// stragglerWait is how long a starting process waits for the slower half of
	// its subregions, since a captured node could feed it for ever. Those
	// subregions are unavailable meanwhile in any case.
	stragglerWait = 15 * time.Second
	// sharedLinkPatience is how long an empty process waits for its next records. All its other logs, and its replicas', may be coming over the same narrow link.
	sharedLinkPatience = time.Minute
	// redialWait is how long after its first link has come up, or a cut has healed, its last links may still be down.
	redialWait = 5 * time.Second
	// witnessWait is how long after its first node has called, or a cut has healed, a process that has started waits for a fresh report. Its parts are unavailable until one comes.
	witnessWait = 10 * time.Second
)

// startup knows whether the process has caught up, and for how long it has had a clear view.
type startup struct {
	plan      *roster.Plan
	log       *slog.Logger
	clock     *timekeeping
	layout    *layout
	probes    *prober
	assessor  *assessor
	sharer    *sharer
	gossip    *catchup.Gossip
	reopening *reopening

	// ready is set once it has caught up. It is read without the lock.
	ready atomic.Bool
	// rejoining is set from a cut until it has caught up again, or for stragglerWait. trailing lasts longer if much is left. Neither needs the lock.
	rejoining, trailing atomic.Bool
	began               steady.Time
	// calledAt is when the first of its own nodes replied, or should have. After a power cut
	// they keep to their dead sessions for a while, and the process cannot call them.
	calledAt steady.Time
	// blindAt is when the process was last held up, and cutOffAt when it last lacked most of its storage nodes, or heard them only late.
	blindAt, cutOffAt roster.Time
	// readyAt is when it caught up.
	readyAt roster.Time
	// halfReady is when half the subregions had caught up.
	halfReady steady.Time
	// recordsAt is when a fetch last brought something new of an office log.
	recordsAt steady.Time
	// beganEmpty is set if the process started with no office log.
	beganEmpty bool
}

// Settled reports whether the process has had a clear view of a running network for a while.
func (su *startup) Settled() bool {
	return su.Awake() && su.clock.Now().Sub(su.cutOffAt) >= view.SettleAfter
}

// Awake reports whether the process has been watching a running network for a while, however little of that it can reach.
func (su *startup) Awake() bool {
	return su.ready.Load() && min(su.Age(), su.clock.Now().Sub(su.blindAt)) >= view.SettleAfter
}

// lostInView reports whether a node has answered since the process last got a clear view, and then not for as long as makes an
// incident. Its link was up by then, so the silence is not that of a node which has yet to call.
func (su *startup) lostInView(node *storageNode) bool {
	return su.ready.Load() && su.clock.Now().Sub(su.plan.Start) >= view.SettleAfter && node.askedAt >= su.readyAt && node.askedAt > max(su.blindAt, su.cutOffAt) &&
		su.clock.Now().Sub(node.askedAt) >= view.DownAfter+heartbeat
}

// Age returns how long both the process and the network have been running.
func (su *startup) Age() time.Duration {
	return min(su.clock.Steady().Sub(su.began), su.clock.Now().Sub(su.plan.Start))
}

// sawBeginning reports whether the process started no later than a subregion.
func (su *startup) sawBeginning(sub *subregion) bool { return su.startedBy(su.plan.StartOf(sub.index)) }

func (su *startup) startedBy(t roster.Time) bool {
	return su.clock.Verdict() == clock.InStep && su.clock.Steady().Sub(su.began) >= su.clock.Now().Sub(t)
}

// watchIsolation keeps the process from calling clients back the moment that a cut
// heals, when it would answer unavailable for what its replica has complete.
func (su *startup) watchIsolation() {
	now := su.clock.Now()
	if su.probes.isolated.Load() {
		su.cutOffAt = now
		su.rejoining.Store(su.ready.Load() && now > su.plan.Start)
		su.trailing.Store(su.rejoining.Load())
		return
	}
	if su.sharer.peers.knownToBePoor() {
		su.cutOffAt = now
	}
	if !su.rejoining.Load() && !su.trailing.Load() {
		return
	}
	since, patience := now.Sub(max(su.blindAt, su.cutOffAt)), time.Duration(0)
	for _, sub := range su.layout.ownedSubregions() {
		state := availability.Of(su.plan, sub.index, su.assessor.facts(sub), availability.Window{From: now, To: now, Watermark: view.WatermarkAt(su.plan, now)}).State()
		if state == availability.CatchingUp || state == availability.Down && since < redialWait {
			patience += time.Second // many that are behind are no stragglers
		}
	}
	su.rejoining.Store(since < witnessWait && su.assessor.awaitsWitness() || patience > 0 && since < stragglerWait)
	su.trailing.Store(su.rejoining.Load() || since < patience)
}

func (su *startup) checkReady() {
	replied := func(sub *subregion) bool {
		return sub.holders[0].reading.Round() != 0 || sub.holders[0].node.replied != 0
	}
	// A node takes a Lapse and a Stall to drop its session with a machine that stopped without a word. Only then does it call again.
	if now := su.clock.Steady(); su.calledAt == 0 && (now.Sub(su.began) >= steady.Lapse+steady.Stall || slices.ContainsFunc(su.layout.ownedSubregions(), replied)) {
		su.calledAt = now
	}
	behind := 0
	for _, sub := range su.layout.subregions {
		if su.layout.owned.Contains(sub.index) && su.assessor.condition(sub) == availability.Available && su.assessor.auditor.Audited(sub.view) == 0 || su.reading(sub) {
			behind++
		}
	}
	if 2*behind <= len(su.layout.subregions) && su.halfReady == 0 {
		su.halfReady = su.clock.Steady()
	}
	caughtUp := behind == 0 || su.halfReady != 0 && su.clock.Steady().Sub(su.halfReady) > stragglerWait
	if caughtUp && !su.recordsComing() && !su.witnessComing() && !su.reopening.awaitsNetwork() {
		su.readyAt = su.clock.Now()
		su.ready.Store(true)
		su.log.Info("caught up", "after", su.clock.Steady().Sub(su.began))
	}
}

// reading reports whether a subregion's logs are still being read for the first time since the start.
// A process that is not sure of the revisions takes no readings from a peer, and so does not wait for them.
func (su *startup) reading(sub *subregion) bool {
	return slices.ContainsFunc(sub.holders, su.unread) || su.gossip.Current() && su.sharer.fetching(sub)
}

// judges reports whether a subregion's readings are held against the danger rules. A flood cannot wait until a slow start has
// caught up. But the past of a subregion that is still being read can, since its alarms may be among what is unread.
func (su *startup) judges(sub *subregion) (judges, presentOnly bool) {
	switch verdict := su.clock.Verdict(); {
	case su.ready.Load():
		return true, false
	case su.clock.Steady().Sub(su.began) <= stragglerWait || verdict.Wrong() && su.dateLags():
		return false, false
	case verdict == clock.Unchecked: // nothing is then audited, so the process may never count as caught up
		return true, false
	}
	return true, su.reading(sub)
}

// LongStarted reports whether the process has run for long enough to judge the present, and to have heard every node that is up, even if it has yet to catch up.
func (n *Node) LongStarted() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.startup.calledAt != 0 && n.clock.Steady().Sub(n.startup.calledAt) > stragglerWait
}

// dateLags reports whether a wrong clock's date has yet to reach the other clocks. Until a fresh report
// comes it moves through the backlog, and would take each old flood for a present one.
func (su *startup) dateLags() bool {
	others := su.clock.WallAt(su.clock.Now()).Add(-su.clock.Offset())
	return others.Sub(su.clock.Date()) > su.plan.Period+su.plan.Lag
}

// witnessComing reports whether a fresh report is all that some subregion's answers lack, and one is still to be expected.
func (su *startup) witnessComing() bool {
	available := func(sub *subregion) bool { return su.assessor.condition(sub) == availability.Available }
	return su.clock.Verdict() == clock.InStep && su.assessor.awaitsWitness() && su.clock.Steady().Sub(su.calledAt) < witnessWait &&
		slices.ContainsFunc(su.layout.ownedSubregions(), available)
}

// recordsComing reports whether alarms and operators' actions are still being read. They bear no
// label that could say so. Only the control center writes them, so no node can feed it those for ever.
// The wait for the nodes to call does not count, since nothing can be fetched until then.
func (su *startup) recordsComing() bool {
	claimsMore := func(h *holder) bool { return h.office.CredibleButBulk() }
	patience := stallPatience
	if su.recordsAt != 0 && su.beganEmpty {
		patience = sharedLinkPatience
	}
	return su.clock.Steady().Sub(max(su.began, su.calledAt, su.recordsAt)) < patience &&
		slices.ContainsFunc(su.layout.ownedSubregions(), func(sub *subregion) bool { return slices.ContainsFunc(sub.holders, claimsMore) })
}

// mayYetCall reports whether a sound node may still be keeping to its session with the process's last start. Another
// node's early call says nothing about that. It is worth the wait only for a process that has lost its records.
func (su *startup) mayYetCall(node *storageNode) bool {
	return su.beganEmpty && node.replied == 0 && su.clock.Steady().Sub(su.began) < steady.Lapse+steady.Stall && !su.startedBy(su.plan.Start)
}

// unread reports whether a holder may have something that this process has
// not read since it started. Links take a moment to come up, so a node counts
// as down only after redialWait.
func (su *startup) unread(h *holder) bool {
	givenUp := h.node.down && !su.mayYetCall(h.node) && su.calledAt != 0 && su.clock.Steady().Sub(su.calledAt) > redialWait+4*su.probes.roundTrip() ||
		h.lagging && h.queuedAt() == 0 && su.clock.Steady().Sub(max(h.progressAt, h.reading.BehindSince().Add(h.waited))) > steady.Patience
	return h.reading.Round() == 0 && !givenUp
}
