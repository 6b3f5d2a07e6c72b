package signedlog

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
)

const (
	// MaxRecent is how many tips Recent names. They are of the recentChains that changed last.
	MaxRecent    = 16
	recentChains = MaxRecent
)

// tips is a log's position, kept in memory and in tableHead. A branch keeps the same key on
// disk for as long as it exists, so extending it overwrites one value and deletes nothing.
type tips struct {
	table  []byte
	vector Vector
	// rivalKeys has the key of each tip whose branch is not its chain's first.
	rivalKeys map[Head][]byte
	// moved is the chains that changed last, the latest at the end.
	moved []Incarnation
}

func (t *tips) load(d disk.Disk) (err error) {
	t.rivalKeys = map[Head][]byte{}
	d.Scan(t.table, disk.End(t.table), func(key, value []byte) bool {
		var h Head
		err = codec.Decode(value, &h)
		t.vector = append(t.vector, h)
		if len(key) > len(t.chainKey(h)) {
			t.rivalKeys[h] = slices.Clone(key)
		}
		return err == nil
	})
	t.vector = Ordered(t.vector)
	return err
}

func (t *tips) chainKey(h Head) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(t.table), uint64(h.Incarnation))
}

// advance makes h a tip: in its parent's place, or of a new branch if the parent is no tip.
func (t *tips) advance(parent, h Head) disk.Change {
	others := slices.Clone(t.vector.Tips(h.Incarnation))
	key := t.chainKey(h)
	if i := slices.Index(others, parent); i >= 0 {
		others = slices.Delete(others, i, i+1)
		if rival := t.rivalKeys[parent]; rival != nil {
			delete(t.rivalKeys, parent)
			key, t.rivalKeys[h] = rival, rival
		}
	} else if len(others) > 0 {
		key = append(key, h.Hash[:]...)
		t.rivalKeys[h] = key
	}
	t.set(Ordered(append(others, h)))
	return disk.Change{Key: key, Value: codec.Encode(h)}
}

// raise drops the branches that end at or below a chain's floor. If that is
// all of them, the floor is the chain's tip.
func (t *tips) raise(floor Head) (changes []disk.Change) {
	var kept Vector
	for _, h := range t.vector.Tips(floor.Incarnation) {
		if h.Seq > floor.Seq {
			kept = append(kept, h)
			continue
		}
		key := t.rivalKeys[h]
		if key == nil {
			key = t.chainKey(h)
		}
		delete(t.rivalKeys, h)
		changes = append(changes, disk.Change{Key: key, End: append(slices.Clip(key), 0)})
	}
	if len(kept) == 0 {
		kept = Vector{floor}
		changes = append(changes, disk.Change{Key: t.chainKey(floor), Value: codec.Encode(floor)})
	}
	if len(changes) > 0 {
		t.set(kept)
	}
	return changes
}

// set replaces one chain's tips.
func (t *tips) set(chain Vector) {
	inc := chain[0].Incarnation
	t.vector = t.vector.With(chain...)
	t.moved = append(slices.DeleteFunc(t.moved, func(other Incarnation) bool { return other == inc }), inc)
	t.moved = t.moved[max(0, len(t.moved)-recentChains):]
}

// Recent returns the tips of the chains that changed last, and whether those
// are all. Peers are told only these, so that messages do not grow with the log.
// A chain is named with all its tips or not at all. So a long log may name none, as it does after a start.
func (a *Archive) Recent() (recent Vector, all bool) {
	if len(a.tips.vector) <= MaxRecent {
		return a.tips.vector, true
	}
	for _, inc := range slices.Backward(a.tips.moved) {
		if chain := a.tips.vector.Tips(inc); len(recent)+len(chain) <= MaxRecent {
			recent = append(recent, chain...)
		}
	}
	return Ordered(recent), false
}
