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
		n.accuseOfFork(h.sub)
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
	// A long reply on a slow link makes a node seem down. Asking again would queue another behind it.
	if h.node.down && source.Awaited(n.now, stallPatience) {
		return
	}
	if fetch := source.Pull(n.now); fetch != nil {
		n.Out.Send(h.node.addr, fetch)
	}
}

func (n *Node) grown(sub *subregion) {
	for _, h := range sub.holders {
		n.catchUp(h)
	}
	n.accuseOfFork(sub)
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
	// Only a primary pushes, and only its own reports.
	if h != h.sub.holders[0] || source != &h.data {
		return
	}
	outcome := source.Add(n.now, b)
	if outcome == archive.Forked {
		n.noteFork(h.sub, h.sub.data.Rivals(b), true)
	}
	if outcome.New() {
		n.enter(h.sub, b)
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
	kept := func(b *archive.Batch, outcome archive.Outcome) {
		if outcome == archive.Forked {
			n.noteFork(h.sub, source.Archive.Rivals(b), false)
		}
		n.enter(h.sub, b)
	}
	if source.Take(n.now, reply, kept) {
		h.progressAt = n.now
	}
	n.endTurn(h)
	n.grown(h.sub)
}

// enter takes a batch that is new to the archive into the ledger.
func (n *Node) enter(sub *subregion, b *archive.Batch) {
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
	}
	n.recordReturns(testimony)
	for _, c := range conflicts {
		n.accuseSensor(c)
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
		for b := range sub.office.Since(nil) {
			n.readRecords(sub, b)
		}
	}
	for i, sub := range n.subregions {
		for b := range sub.data.Since(cursors[i]) {
			n.enter(sub, b)
		}
		// The last incarnation may have died before it put a fork on record.
		for _, tip := range sub.data.Vector().Highest() {
			if sub.data.Vector().Forked(tip.Incarnation) {
				n.noteFork(sub, sub.data.Fork(tip.Incarnation), false)
			}
		}
	}
	return nil
}
