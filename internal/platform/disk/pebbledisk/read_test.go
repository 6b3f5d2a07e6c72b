package pebbledisk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/world/damage"
)

func TestNoHarmHidesWritesFromAReaderUnnoticed(t *testing.T) {
	whole := vfs.NewMem()
	written := live(t, whole, 0, 70, 60)
	read := func(from vfs.FS) (found int, err error) {
		path := t.TempDir()
		if _, err := vfs.Clone(from, vfs.Default, dir, path); err != nil {
			t.Fatal(err)
		}
		_ = os.Remove(filepath.Join(path, "LOCK"))
		err = Read(path, func(scan disk.Scanner) error {
			return scan(key(0), key(1<<20), func(_, _ []byte) bool { found++; return true })
		})
		if err == nil {
			err = Hidden(path)
		}
		return found, err
	}
	if found, err := read(whole); found != written || err != nil {
		t.Fatalf("unharmed, %d of %d writes are found: %v", found, written, err)
	}
	for _, harm := range everyHarm(t, whole) {
		// A log that has only lost its end is like one that was never longer.
		if strings.HasSuffix(harm.File, ".log") && (harm.Kind != damage.Flip && harm.Kind != damage.Blank || harm.At > 0.8) {
			continue
		}
		harmed := clone(t, whole)
		if err := harm.Do(harmed, dir); err != nil {
			t.Fatal(err)
		}
		if found, err := read(harmed); found < written && err == nil {
			t.Errorf("%v leaves %d of %d writes, and no error", harm, found, written)
		}
	}
}
