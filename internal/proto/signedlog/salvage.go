package signedlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// Release 0.4.0 kept in these tables the batches of a lost network that fitted no chain. Their keys are as a fork's.
const tableStray, tableKept = 'o', 'k'

// BatchKeys returns the keys of all the batches of reports in a store, with each chain's newest first, and those of its bulk chains.
// If the store is damaged, it returns those that it has found too.
func BatchKeys(scan disk.Scanner) (keys, bulk [][]byte, err error) {
	const logSize, positionSize = 4, 16
	for _, table := range []byte{tableBatch, tableFork, tableStray, tableKept} {
		failure := scan([]byte{table}, []byte{table + 1}, func(key, _ []byte) bool {
			switch rest := len(key) - logSize - positionSize; {
			case rest != 0 && rest != sha256.Size:
			case key[logSize-1] == 0:
				keys = append(keys, slices.Clone(key))
			case Log{Office: true}.Bulk(Incarnation(binary.BigEndian.Uint64(key[logSize:]))):
				bulk = append(bulk, slices.Clone(key))
			}
			return true
		})
		if failure != nil {
			err = failure
		}
	}
	slices.SortFunc(keys, func(a, b []byte) int { return bytes.Compare(b[1:], a[1:]) })
	return keys, bulk, err
}

// Loose returns the changes that delete what 0.4.0 let a survivor keep of a lost network, or nil if there is nothing. That is
// the batches which fitted no chain, and the logs of subregions that had been added, since this network may add them again.
func Loose(d disk.Disk, subregions int) (changes []disk.Change) {
	for _, table := range []byte{tableStray, tableKept, tableBatch, tableFork, tableHead, tableIndex, tableHorizon} {
		from := binary.BigEndian.AppendUint16([]byte{table}, uint16(subregions))
		if table == tableStray || table == tableKept {
			from = from[:1]
		} else if subregions >= roster.MaxSubregions {
			break
		}
		d.Scan(from, []byte{table + 1}, func(_, _ []byte) bool {
			changes = append(changes, disk.Change{Key: from, End: []byte{table + 1}})
			return false
		})
	}
	return changes
}
