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
func (rd *reader) checkpoint() {
	cursors := make([]signedlog.Vector, len(rd.layout.subregions))
	for i, sub := range rd.layout.subregions {
		cursors[i] = sub.data.Vector()
	}
	rd.saveLedger(cursors)
	rd.office.Sync()
}

func (rd *reader) checkpointIfFull() {
	if rd.ledger.Unsaved() > maxUnsaved {
		rd.checkpoint()
	}
}

func (rd *reader) saveLedger(cursors []signedlog.Vector) {
	rd.ledger.Checkpoint(rd.clock.Date(), disk.Change{Key: cursorsKey, Value: codec.Encode(cursors)})
}

// replay brings the ledger from its checkpoint up to the archives.
func (rd *reader) replay() error {
	cursors := make([]signedlog.Vector, len(rd.layout.subregions))
	if blob := rd.disk.Get(cursorsKey); blob != nil {
		if err := codec.DecodeOwn(blob, &cursors); err != nil || len(cursors) < rd.plan.Origin().Widen(rd.layout.followed, 0).Len() {
			return fmt.Errorf("the ledger's checkpoint is damaged; empty this directory to rebuild it from storage: %w", err)
		}
		// The logs of subregions that have been added since come last, and are read from their start. Those of void growth are dropped.
		cursors = cursors[:min(len(cursors), len(rd.layout.subregions))]
		cursors = append(cursors, make([]signedlog.Vector, len(rd.layout.subregions)-len(cursors))...)
	}
	for _, sub := range rd.layout.subregions {
		for b := range sub.office.Since(rd.posts.PassOver(sub.view, rd.history.PassOver(sub.view))) {
			rd.readRecords(sub, b)
		}
	}
	for i, sub := range rd.layout.subregions {
		for b := range sub.data.Since(cursors[i]) {
			rd.enter(sub, b)
			if rd.ledger.Unsaved() > maxUnsaved {
				cursors[i] = cursors[i].With(b.Head)
				rd.saveLedger(cursors)
			}
		}
		rd.revoker.EnterPutOff(sub.view)
		// The last incarnation may have died before it put a fork on record.
		for _, tip := range sub.data.Vector().Highest() {
			if sub.data.Vector().Forked(tip.Incarnation) {
				rd.auditor.NoteFork(sub.view, sub.data.Fork(tip.Incarnation), false)
			}
		}
	}
	rd.readAgain()
	rd.auditor.RestoreDenials(rd.checkpoint)
	return rd.history.RecallUntold()
}
