package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// intake adds what the holders send to the process's copies of the logs, and passes on what is new.
type intake struct {
	clock    *timekeeping
	gossip   *catchup.Gossip
	startup  *startup
	reader   *reader
	auditor  *auditor
	follower *follower
	assessor *assessor
	expirer  *expirer
	pinner   *pinner
}

// catchUp has the follower fetch what a holder claims and the ledger lacks.
func (in *intake) catchUp(h *holder) {
	if in.follower.catchUp(h) {
		in.auditor.accuseOfFork(h.sub)
	}
}

func (in *intake) grown(sub *subregion) {
	in.addOrphans(sub)
	for _, h := range sub.holders {
		in.catchUp(h)
	}
	in.auditor.accuseOfFork(sub)
	in.assessor.settle(sub)
	in.reader.checkpointIfFull()
}

// takePush takes a batch that came unasked: a primary's own, or a copy that a holder passes on.
func (in *intake) takePush(node *storageNode, b *signedlog.Batch) {
	source, h := node.source(b.Log)
	if source == nil {
		return
	}
	// A process that nobody hears cannot ask what a new revision is. If it is a revocation,
	// the process would show rows that the others ignore. So the batch waits, as if for its parent.
	if !b.Log.Office && in.gossip.OutOfStep(node.addr) {
		in.keepOrphan(h, b)
		return
	}
	outcome := in.add(h, source, b)
	if outcome == signedlog.Orphan && !b.Log.Office {
		in.keepOrphan(h, b)
	}
	if outcome.New() {
		if !b.Log.Office {
			h.sub.noteFirst(in.clock.Now(), h)
		}
		in.grown(h.sub)
	}
}

func (in *intake) keepOrphan(h *holder, b *signedlog.Batch) {
	if !in.pinner.mayBeThiefs(h, b) {
		h.orphans.keep(in.clock.Now(), b)
	}
}

func (in *intake) add(h *holder, source *catchup.Source, b *signedlog.Batch) signedlog.Outcome {
	outcome := source.Add(in.clock.Now(), b)
	if outcome == signedlog.Forked {
		in.auditor.noteFork(h.sub, source.Archive.Rivals(b), h == h.sub.holders[0])
	}
	if outcome.New() {
		in.reader.enter(h.sub, b)
		for _, other := range h.sub.holders {
			other.node.probing.noteRead(b)
		}
	}
	return outcome
}

// addOrphans adds those whose parents have come.
func (in *intake) addOrphans(sub *subregion) {
	for more := true; more; {
		more = false
		for _, h := range sub.holders {
			if in.gossip.OutOfStep(h.node.addr) {
				continue
			}
			if b := h.orphans.next(sub.data); b != nil {
				in.add(h, &h.data, b)
				more = true
			}
		}
	}
	for _, h := range sub.holders {
		h.orphans.forgetRead(sub.data)
	}
}

func (in *intake) takeBatches(node *storageNode, reply *message.Batches) {
	source, h := node.source(reply.Fetch.Log)
	if source == nil {
		return
	}
	if reply.Horizon != nil {
		in.expirer.takeHorizon(reply.Horizon)
	}
	stolen := slices.ContainsFunc(reply.Batches, func(b *signedlog.Batch) bool { return in.pinner.mayBeThiefs(h, b) })
	kept := func(b *signedlog.Batch, outcome signedlog.Outcome) {
		stolen = stolen || in.pinner.mayBeThiefs(h, b) // a large one comes in parts
		if outcome == signedlog.Forked {
			in.auditor.noteFork(h.sub, source.Archive.Rivals(b), false)
		}
		in.reader.enter(h.sub, b)
	}
	source.ExpectTrip(node.probing.meter.empty())
	if source.Take(in.clock.Now(), reply, kept) {
		if !stolen {
			h.progressAt = in.clock.Now()
		}
		if reply.Fetch.Log.Office {
			in.startup.recordsAt = in.clock.Now()
		} else {
			h.sub.noteFirst(in.clock.Now(), h)
		}
	}
	in.follower.endTurn(h)
	in.grown(h.sub)
}

// holds reports whether a batch is at the end of a followed log already.
func (n *Node) holds(b *signedlog.Batch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.layout.followed.Contains(b.Log.Subregion) && n.layout.subregion(b.Log.Subregion).data.Vector().Contains(b.Head)
}
