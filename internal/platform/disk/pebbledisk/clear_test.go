package pebbledisk_test

import (
	"bytes"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/disk/pebbledisk"
)

// Each key is the very next after the one before, so a range can look like one key, or nearly.
func TestClearDeletesJustItsRangeHoweverManyKeysThatHas(t *testing.T) {
	d, err := pebbledisk.Open(t.TempDir(), pebbledisk.Options{Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	const keys = 16
	key := func(i int) []byte { return append([]byte("k"), bytes.Repeat([]byte{0}, i)...) }
	asRange := func(d disk.Disk, from, to []byte) { d.Write(disk.Change{Key: from, End: to}) }
	for _, remove := range []func(disk.Disk, []byte, []byte){disk.Clear, asRange} {
		for end := 1; end < keys; end++ {
			for i := range keys {
				d.Write(disk.Change{Key: key(i), Value: []byte("v")})
			}
			remove(d, key(1), key(end))
			for i := range keys {
				if gone := d.Get(key(i)) == nil; gone != (1 <= i && i < end) {
					t.Fatalf("after deleting from 1 up to %d, key %d is gone: %v", end, i, gone)
				}
			}
		}
	}
}
