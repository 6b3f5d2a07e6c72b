package signedlog

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
)

// A restore begins an era, in which the lost network's horizons bind nobody: they may let go of what the
// backup has brought back. The control center signs the backup's own again. A copy that outlived
// the lost network goes back to before its horizons, and is refilled as an empty disk is.

// earlierHorizons returns the stored horizons that no longer bind, each with its key.
func (a *Archive) earlierHorizons(present keys.Era) (at [][]byte, horizons []Horizon) {
	a.disk.Scan(a.key(tableHorizon), disk.End(a.key(tableHorizon)), func(key, value []byte) bool {
		var h Horizon
		if codec.Signed(value).Peek(kindHorizon, &h) == nil && h.Era < present.Number && !h.binds(present) {
			at, horizons = append(at, slices.Clone(key)), append(horizons, h)
		}
		return true
	})
	return at, horizons
}

// Reissue signs for the present era the horizons of a copy that has been restored from a backup.
func (a *Archive) Reissue(key ed25519.PrivateKey) {
	at, horizons := a.earlierHorizons(a.public.Era())
	for i, h := range horizons {
		h.Era = a.public.Era().Number
		signed := h.Sign(key)
		if slices.Equal(a.disk.Get(at[i]), a.signedHorizon) {
			a.signedHorizon = signed
		}
		a.disk.Write(disk.Change{Key: at[i], Value: signed})
	}
}

// Rejoin fits a copy for a later era than it was written in, and returns it in place of a. If it has
// obeyed horizons that no longer bind, each chain that they cut is taken out, and its batches become strays.
// The index is made again, since the lost network may have had other sensors. It can be repeated after a crash.
//
// outlived says that the copy is known to be from before the era, so that none of its horizons can be the era's own.
func (a *Archive) Rejoin(outlived bool) (*Archive, error) {
	present := a.public.Era()
	present.Marked = present.Marked || outlived
	if at, _ := a.earlierHorizons(present); at != nil {
		for _, floor := range a.horizon.Floor {
			inc := floor.Incarnation
			for b := range a.After(Head{Incarnation: inc, Seq: floor.Seq + 1}) {
				a.disk.Write(disk.Change{Key: a.strayKey(b.Head), Value: b.Signed})
			}
			tips := a.tips.chainKey(floor)
			a.disk.Write(
				disk.Change{Key: a.position(tableBatch, inc, 0), End: a.chainEnd(tableBatch, inc)},
				disk.Change{Key: a.position(tableFork, inc, 0), End: a.chainEnd(tableFork, inc)},
				disk.Change{Key: tips, End: disk.End(tips)})
		}
		a.disk.Write(a.clearing(tableHorizon))
	}
	a.disk.Write(a.clearing(tableIndex))
	rejoined, err := Open(a.plan, a.public, a.disk, a.Log)
	if err == nil {
		rejoined.recheck()
	}
	return rejoined, err
}

// clearing deletes all that the log has in a table.
func (a *Archive) clearing(table byte) disk.Change {
	return disk.Change{Key: a.key(table), End: disk.End(a.key(table))}
}

func (a *Archive) strayKey(h Head) []byte {
	return append(a.position(tableStray, h.Incarnation, h.Seq), h.Hash[:]...)
}

// Strays yields the batches that Rejoin has taken out of the log, each chain's in order.
func (a *Archive) Strays() iter.Seq[*Batch] {
	return a.scanBatches(a.key(tableStray), disk.End(a.key(tableStray)))
}

// DropStray deletes one, once all that it says has been written elsewhere.
func (a *Archive) DropStray(h Head) { a.disk.Write(disk.Delete(a.strayKey(h))) }

func (a *Archive) keptKey(h Head) []byte {
	return append(a.position(tableKept, h.Incarnation, h.Seq), h.Hash[:]...)
}

// Keep sets a copy of a stray aside, until DropKept.
func (a *Archive) Keep(b *Batch) { a.disk.Write(disk.Change{Key: a.keptKey(b.Head), Value: b.Signed}) }

// Kept returns a batch that Keep was given, or nil.
func (a *Archive) Kept(h Head) *Batch {
	if signed := a.disk.Get(a.keptKey(h)); signed != nil {
		return mustParse(signed)
	}
	return nil
}

// KeepsAny reports whether there is any such batch.
func (a *Archive) KeepsAny() bool {
	for range a.scanBatches(a.key(tableKept), disk.End(a.key(tableKept))) {
		return true
	}
	return false
}

// DropKept deletes them all.
func (a *Archive) DropKept() { a.disk.Write(a.clearing(tableKept)) }
