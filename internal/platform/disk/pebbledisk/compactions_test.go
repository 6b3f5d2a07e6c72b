package pebbledisk

import (
	"crypto/rand"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

// Pebble stops taking writes while it has too many tables that wait to be compacted.
func TestCompactionsKeepUp(t *testing.T) {
	d, err := Open("store", Options{FS: vfs.NewMem(), Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	value := make([]byte, 4096)
	// That is several times what may wait, so the writes cannot end before two compactions have, however slow those are.
	for range 12000 {
		_, _ = rand.Read(value)
		d.Write(disk.Change{Key: value[:2], Value: value})
	}
	if done := d.db.Metrics().Compact.Count; done < 2 {
		t.Errorf("%d compactions", done)
	}
	if err := d.Close(); err != nil {
		t.Error(err)
	}
}
