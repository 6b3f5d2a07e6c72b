package instrument

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
)

// Table has the readings of one subregion's instruments on a control process's disk. It follows from the office log.
// It keeps nothing in memory, and its reads need no lock.
type Table struct {
	Disk      disk.Disk
	Subregion int
}

// blockSeconds is the stretch of one instrument's readings that is stored as one value.
const blockSeconds = 6 * 60 * 60

const (
	blocksPrefix = "m/r"
	newestPrefix = "m/n"
)

func (t Table) key(prefix string, k Key) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte(prefix), uint16(t.Subregion)), uint64(k))
}

func (t Table) blockKey(k Key, second int64) []byte {
	return binary.BigEndian.AppendUint32(t.key(blocksPrefix, k), uint32(max(0, second)/blockSeconds))
}

// eachBlock visits the parts of a set that lie in one block, with what the table has there.
func (t Table) eachBlock(k Key, set []Reading, visit func(key []byte, part, held []Reading)) {
	var held []Reading
	for len(set) > 0 {
		end := (set[0].Second/blockSeconds + 1) * blockSeconds
		n := 1
		for n < len(set) && set[n].Second < end {
			n++
		}
		key := t.blockKey(k, set[0].Second)
		held = Packed(t.Disk.Get(key)).AppendTo(held[:0])
		visit(key, set[:n], held)
		set = set[n:]
	}
}

// Add returns the changes that add a set of readings. They must be written before the instrument is given any more.
func (t Table) Add(k Key, set []Reading) (changes []disk.Change) {
	t.eachBlock(k, set, func(key []byte, part, held []Reading) {
		if len(without(part, held)) > 0 {
			changes = append(changes, disk.Change{Key: key, Value: Pack(AsSet(append(held, part...)))})
		}
	})
	if newest := LastMeasured(set); len(changes) > 0 && len(newest) > 0 {
		before := t.Newest(k)
		if packed := Pack(LastMeasured(AsSet(slices.Concat(before, newest)))); !bytes.Equal(packed, Pack(before)) {
			changes = append(changes, disk.Change{Key: t.key(newestPrefix, k), Value: packed})
		}
	}
	return changes
}

// Lacks returns those of a set of readings that the table does not have.
func (t Table) Lacks(k Key, set []Reading) (lacking []Reading) {
	t.eachBlock(k, set, func(_ []byte, part, held []Reading) { lacking = append(lacking, without(part, held)...) })
	return lacking
}

// Adds is Lacks without the readings that the table would not keep, such as a report of no value for a time that has one.
func (t Table) Adds(k Key, set []Reading) (added []Reading) {
	t.eachBlock(k, set, func(_ []byte, part, held []Reading) {
		added = append(added, without(AsSet(slices.Concat(held, part)), held)...)
	})
	return added
}

// without returns the readings of one set that are not in another.
func without(set, other []Reading) (rest []Reading) {
	for _, r := range set {
		if _, found := slices.BinarySearchFunc(other, r, compareReadings); !found {
			rest = append(rest, r)
		}
	}
	return rest
}

// LastMeasured returns the readings of the latest time in a set that has a value.
func LastMeasured(set []Reading) []Reading {
	end := len(set)
	for end > 0 && !set[end-1].Measured() {
		end--
	}
	first := end
	for first > 0 && set[first-1].Second == set[end-1].Second {
		first--
	}
	return set[first:end]
}

// Newest returns the readings of the latest time that has a value. That is one, unless they conflict.
func (t Table) Newest(k Key) []Reading {
	return Packed(t.Disk.Get(t.key(newestPrefix, k))).AppendTo(nil)
}

// Scan visits the readings from one second to another, both included, in order, until visit returns false. That must not use the disk.
func (t Table) Scan(k Key, first, last int64, visit func(Reading) bool) {
	if last < max(0, first) {
		return
	}
	var block []Reading
	t.Disk.Scan(t.blockKey(k, first), append(t.blockKey(k, last), 0), func(_, value []byte) bool {
		block = Packed(value).AppendTo(block[:0])
		for _, r := range block {
			if first <= r.Second && r.Second <= last && !visit(r) {
				return false
			}
		}
		return true
	})
}

// EveryBlock visits all the readings in a store, by subregion, instrument and time. A block is only good until visit returns.
func EveryBlock(scan disk.Scanner, visit func(subregion int, k Key, block []Reading)) error {
	end := []byte(blocksPrefix)
	end[len(end)-1]++
	var block []Reading
	return scan([]byte(blocksPrefix), end, func(key, value []byte) bool {
		key, block = key[len(blocksPrefix):], Packed(value).AppendTo(block[:0])
		visit(int(binary.BigEndian.Uint16(key)), Key(binary.BigEndian.Uint64(key[2:])), block)
		return true
	})
}
