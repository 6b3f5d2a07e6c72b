package control

import (
	"fmt"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/disk"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/replica"
)

// cursorsKey holds how far the ledger's checkpoint has read each followed log.
var cursorsKey = []byte("Cursors")

// maxUnsaved bounds the ledger pages held in memory while catching up.
const maxUnsaved = 8192

// catchUp fetches what the holder claims and the ledger lacks. Once nothing
// is lacking, the holder's latest reply is good for queries.
func (n *Node) catchUp(h *holder) {
	if h.behindSince == 0 {
		return
	}
	if h.data.Matched() && h.office.Matched() {
		h.fresh, h.behindSince, h.lagging = h.node.replied, 0, false
		return
	}
	if !h.lagging {
		n.watchDeadline(h.behindSince)
	}
	if n.clock.Checking() {
		return // what the batches bring to light could not be dated
	}
	n.pull(h, &h.office)
	if h.data.FarAhead() {
		n.awaitTurn(h)
	} else {
		n.pull(h, &h.data)
	}
}

func (n *Node) pull(h *holder, source *replica.Source) {
	if fetch := source.Pull(n.now); fetch != nil {
		n.Out.Send(h.node.addr, fetch)
	}
}

func (n *Node) grown(sub *subregion) {
	for _, h := range sub.holders {
		n.catchUp(h)
	}
	n.settle(sub)
	if n.ledger.Unsaved() > maxUnsaved {
		n.checkpoint()
	}
}

func (n *Node) takePush(node *storageNode, b *archive.Batch) {
	source, h := node.source(b.Log)
	if source == nil {
		return
	}
	if outcome := source.Archive.Add(b); outcome == archive.Added || outcome == archive.Forked {
		n.enter(h.sub, b, outcome)
		n.grown(h.sub)
	}
}

func (n *Node) takeBatches(node *storageNode, reply *peer.Batches) {
	source, h := node.source(reply.Fetch.Log)
	if source == nil {
		return
	}
	if reply.Horizon != nil {
		n.takeHorizon(reply.Horizon)
	}
	if source.Take(n.now, reply, func(b *archive.Batch, outcome archive.Outcome) { n.enter(h.sub, b, outcome) }) {
		h.progressAt = n.now
	}
	n.endTurn(h)
	n.grown(h.sub)
}

// enter takes a batch that is new to the archive into the ledger.
func (n *Node) enter(sub *subregion, b *archive.Batch, outcome archive.Outcome) {
	if b.Log.Office {
		n.readRecords(sub, b)
		return
	}
	testimony := n.ledger.Examine(b)
	conflicts := n.ledger.Enter(n.now, testimony)
	for _, t := range testimony {
		n.detector.Report(n.now, sub.index, t.Report, t.Witnessed, t.Spoiled)
		if home, _ := n.Plan.Home(t.Sensor); t.HasReading && n.owned.Contains(home) {
			n.clock.Hear(t.Sensor, n.Plan.TimeOf(t.Slot))
		}
		if t.HasReading && t.Subregion == sub.index {
			sub.reaudit(n.Plan.TimeOf(t.Slot))
		}
		if !t.HasReading {
			n.revive(t.Slot)
		}
	}
	for _, c := range conflicts {
		n.accuseSensor(c)
	}
	if outcome == archive.Forked {
		n.accuseOfFork(sub, b)
	}
}

// owed returns how much of the data log a holder should have: all that the
// ledger has read. But once it has copied one branch of a chain that an earlier
// start forked, it can take nothing from another, however much longer.
func (h *holder) owed() archive.Vector {
	all := h.sub.data.Vector()
	for _, tip := range all {
		if fork := h.sub.data.ForkedAt(tip.Incarnation); fork != 0 && tip.Incarnation != h.sub.holders[0].node.incarnation {
			if held := h.data.Claimed().Of(tip.Incarnation); fork <= held.Seq && held.Seq < tip.Seq {
				all = all.With(held)
			}
		}
	}
	return all
}

// offer invites a holder to fetch what it has lacked for a whole heartbeat.
// That is how a node gets back what only the audit saw, and how records reach
// a node that was down when they were written.
func (n *Node) offer(h *holder) {
	var lacking []peer.Holding
	for i, source := range h.sources() {
		if !source.Claimed().Covers(h.offered[i]) {
			lacking = append(lacking, replica.Holding(source.Archive))
		}
	}
	h.offered = [2]archive.Vector{h.owed(), h.sub.office.Vector()}
	if horizon, signed := h.sub.data.Horizon(); h.horizon < horizon.Time {
		n.Out.Send(h.node.addr, &peer.Message{Horizon: signed})
	}
	if h.short = lacking != nil; h.short {
		n.Out.Send(h.node.addr, &peer.Message{Offer: lacking})
	}
}

// checkpoint saves the ledger. The archives are written as batches arrive and
// the disk keeps its order, so the ledger is never ahead of them.
func (n *Node) checkpoint() {
	cursors := make([]archive.Vector, len(n.subregions))
	for i, sub := range n.subregions {
		cursors[i] = sub.data.Vector()
	}
	n.ledger.Checkpoint(n.now, disk.Change{Key: cursorsKey, Value: codec.Encode(cursors)})
	n.sync()
}

// replay brings the ledger from its checkpoint up to the archives.
func (n *Node) replay() error {
	cursors := make([]archive.Vector, len(n.subregions))
	if blob := n.Disk.Get(cursorsKey); blob != nil {
		if err := codec.DecodeOwn(blob, &cursors); err != nil || len(cursors) != len(n.subregions) {
			return fmt.Errorf("the ledger's checkpoint is damaged; empty this directory to rebuild it from storage: %w", err)
		}
	}
	for _, sub := range n.subregions {
		sub.office.Replay(nil, func(b *archive.Batch) { n.readRecords(sub, b) })
	}
	for i, sub := range n.subregions {
		sub.data.Replay(cursors[i], func(b *archive.Batch) { n.enter(sub, b, archive.Added) })
	}
	return nil
}
