package signedlog

import (
	"fmt"
	"iter"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// Recheck returns a migration from format 1, whose stores may have lost some
// writes and kept later ones. It makes the index of the subregions' logs again
// from their batches, and stops the node as damaged if a batch is missing.
func Recheck(plan *roster.Plan, subregions iter.Seq[int]) disk.Migration {
	return disk.Migration{From: disk.Format1, Run: func(d disk.Disk) error {
		for s := range subregions {
			for _, office := range []bool{false, true} {
				a, err := Open(plan, nil, d, Log{Subregion: s, Office: office})
				if err != nil {
					return err
				}
				a.recheck()
			}
		}
		return nil
	}}
}

func (a *Archive) recheck() {
	const changesPerWrite = 1024
	var changes []disk.Change
	for _, tip := range a.Vector().Highest() {
		inc := tip.Incarnation
		reached := a.horizon.Floor.Of(inc).Seq
		for b := range a.After(Head{Incarnation: inc, Seq: reached + 1}) {
			if b.Head.Seq > min(reached+1, tip.Seq) {
				break
			}
			key := a.position(tableBatch, inc, b.Head.Seq)
			if a.Vector().Forked(inc) && a.disk.Get(a.forkKey(b.Head)) != nil {
				key = a.forkKey(b.Head)
			}
			reached, changes = b.Head.Seq, a.index(b, key, changes...)
			if len(changes) >= changesPerWrite {
				a.disk.Write(changes...)
				changes = nil
			}
		}
		if reached < tip.Seq {
			a.disk.Damaged(fmt.Errorf("the log of subregion %d lacks batch %d of chain %016x", a.Log.Subregion, reached+1, uint64(inc)))
		}
	}
	a.disk.Write(changes...)
}
