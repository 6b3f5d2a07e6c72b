package pebbledisk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

func openAt(t *testing.T, dir string) *Disk {
	t.Helper()
	d, err := Open(dir, Options{Synced: func(uint64) {}, Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// exported returns a store with keys 0 to 99 in a table, and "last" in its log.
func exported(t *testing.T) (archive []byte, size int64) {
	t.Helper()
	d := openAt(t, filepath.Join(t.TempDir(), "data"))
	for i := range 100 {
		d.Write(disk.Change{Key: fmt.Append(nil, i), Value: fmt.Append(nil, rand.Uint64())})
	}
	err := d.db.Flush()
	d.Write(disk.Change{Key: []byte("last"), Value: []byte{1}})
	err = errors.Join(err, d.Export(func(r io.Reader, n int64) (err error) {
		d.Write(disk.Change{Key: []byte("later"), Value: []byte{1}})
		archive, err = io.ReadAll(r)
		size = n
		return err
	}), d.Close())
	if err != nil {
		t.Fatal(err)
	}
	return archive, size
}

func TestACopyHasAllThatWasWrittenBeforeItAndANewOrigin(t *testing.T) {
	archive, size := exported(t)
	dir := filepath.Join(t.TempDir(), "data")
	old := openAt(t, dir)
	closed, err := old.Replace(bytes.NewReader(archive), size, func(d disk.Disk) error { d.Write(disk.Delete([]byte("7"))); return nil })
	if !closed || err != nil {
		t.Fatal(closed, err)
	}
	d := openAt(t, dir)
	for key, want := range map[string]bool{"0": true, "last": true, "7": false, "later": false} {
		if has := d.Get([]byte(key)) != nil; has != want {
			t.Errorf("it has %s: %v", key, has)
		}
	}
	if d.Origin() == old.Origin() || d.CopyProvedDamaged(time.Hour) {
		t.Error("it passes for the store before, or for damaged")
	}
	if err := errors.Join(d.writeNote(io.EOF), d.Close()); err != nil {
		t.Fatal(err)
	}
	if d = openAt(t, dir); !d.CopyProvedDamaged(time.Hour) || d.CopyProvedDamaged(0) || d.Close() != nil {
		t.Error("a copy that was set aside is not known by its age")
	}
}

func TestACopyThatIsCutShortRottenOrRefusedLeavesNoTrace(t *testing.T) {
	archive, size := exported(t)
	parent := t.TempDir()
	d := openAt(t, filepath.Join(parent, "data"))
	defer func() { _ = d.Close() }()
	try := func(name string, archive []byte, refusal error) {
		closed, err := d.Replace(bytes.NewReader(archive), size, func(disk.Disk) error { return refusal })
		if left, _ := os.ReadDir(parent); closed || err == nil || len(left) != 1 {
			t.Fatalf("%s: closed %v, error %v, and %v is left", name, closed, err, left)
		}
	}
	// An archive ends with two empty blocks.
	for end := 0; end < len(archive)-1024; end += 256 {
		try(fmt.Sprint("cut at ", end), archive[:end], nil)
	}
	try("refused", archive, io.EOF)
	archive[bytes.Index(archive, []byte(".sst"))/512*512+512+20]++
	try("rotten", archive, nil)
}

func TestALeftoverCopyThatHasFilledTheDiskDoesNotKeepTheStoreShut(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	d := openAt(t, dir)
	d.Write(disk.Change{Key: []byte("kept"), Value: []byte{1}})
	leftover := filepath.Join(d.transit(), "1", "store")
	if err := errors.Join(d.Close(), os.MkdirAll(leftover, 0o700)); err != nil {
		t.Fatal(err)
	}
	d, err := Open(dir, Options{Synced: func(uint64) {}, Fail: func(err error) { panic(err) }, Interfere: func(bool) error {
		if _, err := os.Stat(leftover); err == nil {
			return syscall.ENOSPC
		}
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	if d.Get([]byte("kept")) == nil || d.Close() != nil {
		t.Error("the store is not as it was")
	}
}
