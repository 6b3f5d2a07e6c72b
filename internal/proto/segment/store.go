package segment

import (
	"encoding/binary"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// Tables on disk. Every key is a table, a subregion, an interval's last period and a hash.
const (
	tableSigned = 'S' // the signed segment
	tableListed = 's' // nothing, so that listing reads little
)

// Store is one node's segments. It is safe for concurrent use.
type Store struct{ Disk disk.Disk }

// IntervalKey begins the keys, in some table, of a subregion's interval that ends with a period.
func IntervalKey(table byte, subregion int, last roster.Period) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16([]byte{table}, uint16(subregion)), uint32(max(0, last)))
}

// Key returns the segment's key in some table.
func (id ID) Key(table byte) []byte {
	return append(IntervalKey(table, id.Subregion, id.Last), id.Hash[:]...)
}

// Put writes a segment. It does not sync.
func (s Store) Put(id ID, signed codec.Signed) {
	s.Disk.Write(disk.Change{Key: id.Key(tableSigned), Value: signed}, disk.Change{Key: id.Key(tableListed), Value: []byte{}})
}

// Has reports whether something is kept under the id.
func (s Store) Has(id ID) bool { return s.Disk.Get(id.Key(tableListed)) != nil }

// Get returns what is kept under the id, unchecked, or nil.
func (s Store) Get(id ID) codec.Signed { return s.Disk.Get(id.Key(tableSigned)) }

// Lend is Get without a copy. If there is anything it calls use, which must not use the disk.
func (s Store) Lend(id ID, use func(signed []byte)) {
	key := id.Key(tableSigned)
	s.Disk.Scan(key, disk.End(key), func(_, signed []byte) bool {
		use(signed)
		return false
	})
}

// In returns the ids of an interval's segments.
func (s Store) In(interval Interval) (ids []ID) {
	first := IntervalKey(tableListed, interval.Subregion, interval.Last)
	s.Disk.Scan(first, disk.End(first), func(key, _ []byte) bool {
		id := ID{Interval: interval}
		copy(id.Hash[:], key[len(first):])
		ids = append(ids, id)
		return true
	})
	return ids
}

// Expire deletes a subregion's segments that ended before a period.
func (s Store) Expire(subregion int, floor roster.Period) {
	for _, table := range [...]byte{tableListed, tableSigned} {
		disk.Clear(s.Disk, IntervalKey(table, subregion, 0), IntervalKey(table, subregion, floor))
	}
}

// Every visits all the signed segments in a store, until visit returns false.
func Every(scan disk.Scanner, visit func(signed []byte) bool) error {
	keySize := len(ID{}.Key(tableSigned)) // other keys begin with the same letter
	return scan([]byte{tableSigned}, []byte{tableSigned + 1}, func(key, value []byte) bool { return len(key) != keySize || visit(value) })
}
