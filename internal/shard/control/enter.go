package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/history"
)

// intake adds what the holders send to the process's copies of the logs, and passes on what is new.
type intake struct {
	plan       *roster.Plan
	public     *keys.Public
	clock      *timekeeping
	gossip     *catchup.Gossip
	startup    *startup
	peers      *peers
	replicator *replicator
	reader     *reader
	auditor    *audit.Auditor
	follower   *follower
	assessor   *assessor
	history    *history.History
	pinner     *pinner
	wipes      *wipes
}

// catchUp has the follower fetch what a holder claims and the ledger lacks.
func (in *intake) catchUp(h *holder) {
	in.wipes.notice(h.sub)
	if in.follower.catchUp(h) {
		in.auditor.AccuseOfFork(h.sub.view)
	}
}

func (in *intake) grown(sub *subregion) {
	for _, h := range sub.holders {
		in.catchUp(h)
	}
	in.auditor.AccuseOfFork(sub.view)
	in.assessor.settle(sub)
	in.reader.checkpointIfFull()
}

// mayShow reports whether batches that come unasked from a node, or through its leader, may be entered.
// A process that nobody hears cannot ask what a new revision is. If it is a
// revocation, the process would show rows that the others ignore.
func (in *intake) mayShow(leader *peer, node *storageNode) bool {
	return !in.gossip.MayReadOtherwise(sender(leader, node))
}

// legible returns a reply as it may be taken. Readings are put off while their sender may have
// a later plan, since this process would pass over those of the sensors that it does not know.
func (in *intake) legible(from message.Addr, reply *message.Batches) *message.Batches {
	if len(reply.Batches) > 0 && !reply.Fetch.Log.Office && in.gossip.MayHaveLaterPlan(from) {
		return catchup.Decline(reply.Fetch, message.NotYet)
	}
	return reply
}

// sender returns the process that has brought a node's message.
func sender(leader *peer, node *storageNode) message.Addr {
	if leader != nil {
		return leader.addr
	}
	return node.addr
}

// bearer returns who has brought a node's message.
func bearer(leader *peer) message.Role {
	if leader != nil {
		return message.Control
	}
	return message.Storage
}

// pushStage is how far a primary's new batch has got.
type pushStage uint8

const (
	// pushFresh has just come.
	pushFresh pushStage = iota
	// pushForwarded is on its way to the backups, so the ration is charged for it and cannot refuse it.
	pushForwarded
	// pushLate has waited for its parent, so its reports do not tell the time.
	pushLate
)

// takePush takes a primary's new batch, which has come through its leader unless that is nil.
func (in *intake) takePush(leader *peer, node *storageNode, b *signedlog.Batch, stage pushStage) signedlog.Outcome {
	source, h := node.source(b.Log)
	if source == nil || b.Log.Office || h != h.sub.holders[0] {
		return signedlog.Refused
	}
	if leader == nil && !in.peers.knownToBePoor() { // a poor process's backlog is no reason for a new chain
		in.replicator.clearWay(h.sub, b)
	}
	outcome := in.addPush(leader, h, b, stage)
	switch {
	case outcome == signedlog.Orphan:
		if !h.sub.data.Has(b.Parent) {
			h.sub.keepOrphan(orphan{leader, b})
		}
		source.Expect(b.Head)
		in.catchUp(h)
	case outcome.New():
		in.grown(h.sub)
	case outcome == signedlog.Known && stage == pushFresh && (leader == nil || node.leader != nil) && h.sub.repeats.Take(in.clock.Steady(), catchup.Cost(b)):
		in.passOn(leader, h, b) // the node has a new leader, and the last one may not have done so
	}
	return outcome
}

// addPush enters a primary's batch and passes it on, if it is new.
func (in *intake) addPush(leader *peer, primary *holder, b *signedlog.Batch, stage pushStage) signedlog.Outcome {
	if !in.mayShow(leader, primary.node) {
		return signedlog.Orphan
	}
	from := bearer(leader)
	if stage == pushForwarded {
		from = message.Control
	}
	outcome := primary.data.Add(in.clock.Steady(), from, b)
	if !outcome.New() {
		return outcome
	}
	if leader == nil {
		primary.node.door.brought()
	}
	if stage != pushForwarded {
		in.passOn(leader, primary, b)
	}
	in.enter(primary, b, outcome, stage != pushLate)
	return outcome
}

func (in *intake) passOn(leader *peer, h *holder, b *signedlog.Batch) {
	if leader == nil {
		in.peers.tellBatches(h.sub.index, h.node.relay(&message.Message{Push: b}))
	}
	in.replicator.push(h.sub, b)
}

func (in *intake) enter(h *holder, b *signedlog.Batch, outcome signedlog.Outcome, justSent bool) {
	if outcome == signedlog.Forked {
		source, _ := h.node.source(b.Log)
		in.auditor.NoteFork(h.sub.view, source.Archive.Rivals(b), justSent)
	}
	if reports := in.reader.enter(h.sub, b); justSent && !h.lagging {
		in.reader.tellTimes(reports, in.clock.hearPushed(h))
	}
}

// takeBatches takes the reply to a fetch: this process's own, or one of the node's leader's that brought it news.
func (in *intake) takeBatches(leader *peer, node *storageNode, reply *message.Batches) {
	source, h := node.source(reply.Fetch.Log)
	if source == nil {
		return
	}
	if leader == nil && in.doubts(node, reply.Horizon) {
		reply = catchup.Decline(reply.Fetch, message.NotYet)
	}
	if reply = in.legible(sender(leader, node), reply); reply.Horizon != nil {
		in.history.TakeHorizon(reply.Horizon)
	}
	switch {
	case h.start.answeredBy(reply):
		in.follower.skipper.take(h, reply)
		in.grown(h.sub)
		return
	case h.fills(reply):
		in.takeOlder(leader, h, reply)
		return
	}
	var added []*signedlog.Batch
	kept := func(b *signedlog.Batch, outcome signedlog.Outcome) {
		in.enter(h, b, outcome, false)
		if added = append(added, b); leader == nil {
			node.door.brought()
		}
	}
	now, progress := in.clock.Steady(), false
	switch {
	case source.Asked(reply):
		if leader == nil && source.disowns(reply) {
			in.auditor.AccuseOfDisowning(h.sub.view)
		}
		progress = source.Take(now, bearer(leader), reply, kept)
		// A leader may have only a rival of what is claimed. That says nothing of what the node holds.
		// After the node has supplied something, the leader may well have the rest.
		source.direct = leader != nil && source.Pardon() || source.direct && !progress || reply.Declined == message.AskHolder
		if leader != nil && reply.Declined == message.NotYet {
			source.restUntil = now.Add(2 * in.follower.deadline.Slack)
		}
		in.follower.endTurn(h)
	case leader != nil && in.mayShow(leader, node):
		source.TakePassedOn(now, reply.Batches, kept)
	}
	if (progress && !reply.Fetch.Tips || added != nil) && !slices.ContainsFunc(reply.Batches, func(b *signedlog.Batch) bool { return in.pinner.mayBeThiefs(h, b) }) {
		h.progressAt, h.fruitless = now, false
	}
	if added != nil {
		in.passOnFetched(leader, h, reply, added)
		in.adoptOrphans(h.sub)
	}
	in.grown(h.sub)
}

// passOnFetched spares the peers a fetch. A few batches from their primary or a peer were lost on their
// way, and still await their shares. More are a backlog, which backups fetch at their own pace.
func (in *intake) passOnFetched(leader *peer, h *holder, reply *message.Batches, added []*signedlog.Batch) {
	if leader == nil {
		// Peers ration nothing that a control process brings, so they get only what this one has let in.
		source, _ := h.node.source(reply.Fetch.Log)
		held := slices.DeleteFunc(slices.Clone(reply.Batches), func(b *signedlog.Batch) bool {
			return len(added) < len(reply.Batches) && !source.Archive.Has(b.Head) || b.Log != reply.Fetch.Log || source.Archive.Expired(b.Head)
		})
		in.peers.tellBatches(h.sub.index, h.node.relay(&message.Message{Batches: &message.Batches{Fetch: reply.Fetch, Horizon: reply.Horizon, Batches: held}}))
	}
	switch {
	case reply.Fetch.Log.Office:
		in.startup.recordsAt = in.clock.Steady()
		if !h.office.FarAhead() {
			in.replicator.pushFetched(h.sub, added)
		}
	case (h == h.sub.holders[0] || leader != nil) && len(added) <= catchup.LongRun && !h.data.FarAhead():
		for _, b := range added {
			in.replicator.push(h.sub, b)
		}
	}
}
