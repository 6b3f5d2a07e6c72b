package control

import (
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
)

// cursorsKey holds how far the ledger's checkpoint has read each followed log.
var cursorsKey = []byte("Cursors")

// maxUnsaved bounds the ledger pages held in memory while catching up.
const maxUnsaved = 8192

// checkpoint saves the ledger. The archives are written as batches arrive and
// the disk keeps its order, so the ledger is never ahead of them.
func (n *Node) checkpoint() {
	cursors := make([]signedlog.Vector, len(n.subregions))
	for i, sub := range n.subregions {
		cursors[i] = sub.data.Vector()
	}
	n.saveLedger(cursors)
	n.sync()
}

func (n *Node) saveLedger(cursors []signedlog.Vector) {
	n.ledger.Checkpoint(n.now, disk.Change{Key: cursorsKey, Value: codec.Encode(cursors)})
}

// replay brings the ledger from its checkpoint up to the archives.
func (n *Node) replay() error {
	cursors := make([]signedlog.Vector, len(n.subregions))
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
			if n.ledger.Unsaved() > maxUnsaved {
				cursors[i] = cursors[i].With(b.Head)
				n.saveLedger(cursors)
			}
		}
		// The last incarnation may have died before it put a fork on record.
		for _, tip := range sub.data.Vector().Highest() {
			if sub.data.Vector().Forked(tip.Incarnation) {
				n.noteFork(sub, sub.data.Fork(tip.Incarnation), false)
			}
		}
	}
	n.restoreDenials()
	return nil
}
