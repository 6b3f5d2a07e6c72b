package segment

import (
	"bytes"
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

// AddFrom writes the segments that only another store has. It does not sync.
func (s Store) AddFrom(other Store) {
	var lacking [][]byte
	other.Disk.Scan([]byte{tableListed}, []byte{tableListed + 1}, func(key, _ []byte) bool {
		if s.Disk.Get(key) == nil {
			lacking = append(lacking, bytes.Clone(key))
		}
		return true
	})
	for _, listed := range lacking {
		key := append([]byte{tableSigned}, listed[1:]...)
		if signed := other.Disk.Get(key); signed != nil {
			s.Disk.Write(disk.Change{Key: key, Value: signed}, disk.Change{Key: listed, Value: []byte{}})
		}
	}
}

// Has reports whether something is kept under the id.
func (s Store) Has(id ID) bool { return s.Disk.Get(id.Key(tableListed)) != nil }

// Get returns what is kept under the id, unchecked, or nil.
func (s Store) Get(id ID) codec.Signed { return s.Disk.Get(id.Key(tableSigned)) }

// Lend is Get without a copy, for some of a subregion's segments in order of time. For each that
// is there it calls use, which must not use the disk. Those that lie side by side take one seek.
func (s Store) Lend(ids []ID, use func(i int, signed []byte)) {
	for i := 0; i < len(ids); {
		first, wanted := i, ids[i].Key(tableSigned)
		s.Disk.Scan(wanted, disk.End(ids[len(ids)-1].Key(tableSigned)), func(key, signed []byte) bool {
			if !bytes.Equal(key, wanted) {
				return false
			}
			use(i, signed)
			if i++; i == len(ids) || ids[i].First != ids[i-1].Last+1 {
				return false
			}
			wanted = ids[i].Key(tableSigned)
			return true
		})
		i = max(i, first+1)
	}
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
