package pebbledisk

import (
	"errors"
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
		// A store in memory has no syncedFile, to show that a log has only lost its end.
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

func TestALogThatHasLostItsEndIsNoticed(t *testing.T) {
	path, synced := t.TempDir(), make(chan uint64)
	d, err := Open(path, Options{Synced: func(ticket uint64) { synced <- ticket }, Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	for i := range 20 {
		d.Write(disk.Change{Key: key(i), Value: valueOf(i)})
		d.Sync(1)
		<-synced
	}
	if err := errors.Join(d.Close(), Hidden(path), OnceCut(path)); err != nil {
		t.Fatal(err)
	}
	logs, _ := filepath.Glob(filepath.Join(path, "*.log"))
	for _, size := range []int64{19 * 600, 600, 0} {
		if err := errors.Join(os.Truncate(logs[0], size), Hidden(path)); !errors.Is(err, ErrDamaged) {
			t.Errorf("a log that is cut to %d bytes gives %v", size, err)
		}
	}
	if err := errors.Join(openAt(t, path).Close(), OnceCut(path)); !errors.Is(err, ErrDamaged) {
		t.Errorf("after a start it gives %v", err)
	}
}
