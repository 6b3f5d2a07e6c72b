package signedlog

import (
	"testing"

	"example.com/levee/internal/platform/disk"
)

func TestLooseIsTheStraysAndTheLogsOfSubregionsThatThePlanLacks(t *testing.T) {
	d := disk.NewMemory()
	key := func(table byte, subregion int) []byte {
		return (&Archive{Log: Log{Subregion: subregion}}).position(table, 1, 1)
	}
	kept := [][]byte{key(tableBatch, 4), key(tableHorizon, 0), key(tableIndex, 4)}
	for _, k := range kept {
		d.Write(disk.Change{Key: k, Value: []byte{1}})
	}
	if loose := Loose(d, 5); loose != nil {
		t.Fatalf("a store with nothing loose gets %v", loose)
	}
	gone := [][]byte{key(tableStray, 0), key(tableKept, 4), key(tableBatch, 5), key(tableHead, 5), key(tableIndex, 300), key(tableHorizon, 5)}
	for _, k := range gone {
		d.Write(disk.Change{Key: k, Value: []byte{1}})
	}
	d.Write(Loose(d, 5)...)
	for i, k := range append(kept, gone...) {
		if (d.Get(k) != nil) != (i < len(kept)) {
			t.Errorf("%q is kept: %v", k, d.Get(k) != nil)
		}
	}
}
