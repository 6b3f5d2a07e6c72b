package control

import (
	"example.com/levee/internal/node/control/ledger"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// catchUp has the follower fetch what a holder claims and the ledger lacks.
func (n *Node) catchUp(h *holder) {
	if n.follower.catchUp(h) {
		n.accuseOfFork(h.sub)
	}
}

func (n *Node) grown(sub *subregion) {
	n.addOrphans(sub)
	for _, h := range sub.holders {
		n.catchUp(h)
	}
	n.accuseOfFork(sub)
	n.settle(sub)
	if n.ledger.Unsaved() > maxUnsaved {
		n.checkpoint()
	}
}

// takePush takes a batch that came unasked: a primary's own, or a copy that a holder passes on.
func (n *Node) takePush(node *storageNode, b *signedlog.Batch) {
	source, h := node.source(b.Log)
	if source == nil {
		return
	}
	// A process that nobody hears cannot ask what a new revision is. If it is a revocation,
	// the process would show rows that the others ignore. So the batch waits, as if for its parent.
	if !b.Log.Office && n.gossip.OutOfStep(node.addr) {
		h.orphans.keep(n.now, b)
		return
	}
	outcome := n.add(h, source, b)
	if outcome == signedlog.Orphan && !b.Log.Office {
		h.orphans.keep(n.now, b)
	}
	if outcome.New() {
		n.grown(h.sub)
	}
}

func (n *Node) add(h *holder, source *catchup.Source, b *signedlog.Batch) signedlog.Outcome {
	outcome := source.Add(n.now, b)
	if outcome == signedlog.Forked {
		n.noteFork(h.sub, source.Archive.Rivals(b), h == h.sub.holders[0])
	}
	if outcome.New() {
		n.enter(h.sub, b)
		for _, other := range h.sub.holders {
			other.node.probing.noteRead(b)
		}
	}
	return outcome
}

// addOrphans adds those whose parents have come.
func (n *Node) addOrphans(sub *subregion) {
	for more := true; more; {
		more = false
		for _, h := range sub.holders {
			if n.gossip.OutOfStep(h.node.addr) {
				continue
			}
			if b := h.orphans.next(sub.data); b != nil {
				n.add(h, &h.data, b)
				more = true
			}
		}
	}
}

func (n *Node) takeBatches(node *storageNode, reply *message.Batches) {
	source, h := node.source(reply.Fetch.Log)
	if source == nil {
		return
	}
	if reply.Horizon != nil {
		n.takeHorizon(reply.Horizon)
	}
	kept := func(b *signedlog.Batch, outcome signedlog.Outcome) {
		if outcome == signedlog.Forked {
			n.noteFork(h.sub, source.Archive.Rivals(b), false)
		}
		n.enter(h.sub, b)
	}
	if source.Take(n.now, reply, kept) {
		h.progressAt = n.now
		if reply.Fetch.Log.Office {
			n.schedule.recordsAt = n.now
		}
	}
	n.follower.endTurn(h)
	n.grown(h.sub)
}

// enter takes a batch that is new to the archive into the ledger.
func (n *Node) enter(sub *subregion, b *signedlog.Batch) {
	if b.Log.Office {
		n.readRecords(sub, b)
		return
	}
	reports := n.ledger.Verify(b)
	for _, t := range reports {
		if !t.Revoked {
			n.detector.Report(n.now, sub.index, t.Report, t.Witnessed, t.Spoiled)
		}
	}
	n.enterVerified(sub, reports)
}

// enterVerified may be given the same again.
func (n *Node) enterVerified(sub *subregion, reports []ledger.Verified) {
	conflicts := n.ledger.Enter(n.now, reports)
	for _, t := range reports {
		if home, _ := n.Plan.Home(t.Sensor); t.HasReading && n.owned.Contains(home) {
			n.clock.Hear(t.Sensor, n.Plan.TimeOf(t.Slot))
		}
		if t.HasReading && t.Subregion == sub.index {
			sub.audit.reaudit(n.Plan.TimeOf(t.Slot))
		}
	}
	n.recordReturns(reports)
	for _, c := range conflicts {
		n.accuseSensor(c)
	}
}

// holds reports whether a batch is at the end of a followed log already.
func (n *Node) holds(b *signedlog.Batch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.followed.Contains(b.Log.Subregion) && n.subregion(b.Log.Subregion).data.Vector().Contains(b.Head)
}
