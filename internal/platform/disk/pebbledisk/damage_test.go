package pebbledisk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/world/damage"
)

const dir = "node/data"

// valueOf is what write i stores under key(i). It does not compress.
func valueOf(i int) []byte {
	value := make([]byte, 600)
	_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(value)
	return value
}

func openStepped(t *testing.T, fs vfs.FS) *Stepped {
	t.Helper()
	d, err := OpenStepped(fs, dir, nil, func(err error) { panic(err) })
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// live starts a node on fs once for each length, and makes that many writes.
func live(t *testing.T, fs vfs.FS, written int, lengths ...int) int {
	t.Helper()
	for _, length := range lengths {
		d := openStepped(t, fs)
		for range length {
			d.Write(disk.Change{Key: key(written), Value: valueOf(written)})
			written++
			if written%5 == 0 {
				d.Flush()
			}
		}
		if err := d.Close(); err != nil {
			t.Fatal(err)
		}
	}
	return written
}

// liveUnnumbered is live as format 1 did it.
func liveUnnumbered(t *testing.T, fs vfs.FS, lengths ...int) (written int) {
	t.Helper()
	for _, length := range lengths {
		db, err := pebble.Open(dir, store{fs: fs}.options())
		for ; err == nil && length > 0; length, written = length-1, written+1 {
			err = db.Set(key(written), valueOf(written), pebble.Sync)
		}
		if err := errors.Join(err, db.Close()); err != nil {
			t.Fatal(err)
		}
	}
	return written
}

// survivors returns how many writes a start finds, or the failure that it
// meets. It fails the test unless they are an exact prefix.
func survivors(t *testing.T, fs vfs.FS, read func(*Stepped)) (found int, failure error) {
	t.Helper()
	d := openStepped(t, fs)
	defer func() {
		failure, _ = recover().(error)
		_ = d.Close()
	}()
	read(d)
	d.Scan(key(0), key(1<<20), func(k, value []byte) bool {
		if !bytes.Equal(k, key(found)) || !bytes.Equal(value, valueOf(found)) {
			t.Errorf("after %d whole writes comes key %x", found, k)
			return false
		}
		found++
		return true
	})
	return found, nil
}

func clone(t *testing.T, from vfs.FS) vfs.FS {
	t.Helper()
	to := vfs.NewMem()
	if _, err := vfs.Clone(from, to, "node", "node"); err != nil {
		t.Fatal(err)
	}
	return to
}

func everyHarm(t *testing.T, fs vfs.FS) (harms []damage.Harm) {
	t.Helper()
	files, err := damage.Files(fs, dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		for _, kind := range damage.Kinds {
			places := []float64{0}
			if kind == damage.Truncate || kind == damage.Flip || kind == damage.Blank {
				places = []float64{0.001, 0.2, 0.45, 0.7, 0.9, 0.98, 0.9999}
			}
			for _, at := range places {
				harms = append(harms, damage.Harm{File: file, Kind: kind, At: at})
			}
		}
	}
	return harms
}

func TestAnyHarmToAnyFileLeavesAPrefixOrARebuild(t *testing.T) {
	histories := map[string]func(*testing.T, vfs.FS) int{
		"only a log": func(t *testing.T, fs vfs.FS) int { return live(t, fs, 0, 30) },
		"restarted":  func(t *testing.T, fs vfs.FS) int { return live(t, fs, 0, 70, 20) },
		"idle since": func(t *testing.T, fs vfs.FS) int { return live(t, fs, 0, 70, 20, 0) },
		"compacted":  func(t *testing.T, fs vfs.FS) int { return live(t, fs, 0, 10, 450) },
		"format 1":   func(t *testing.T, fs vfs.FS) int { return liveUnnumbered(t, fs, 40, 40, 20) },
		"upgraded":   func(t *testing.T, fs vfs.FS) int { return live(t, fs, liveUnnumbered(t, fs, 40, 40), 20) },
	}
	for name, history := range histories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			whole := vfs.NewMem()
			written := history(t, whole)
			if found, err := survivors(t, clone(t, whole), (*Stepped).Scrub); found != written || err != nil {
				t.Fatalf("unharmed, %d of %d writes are found: %v", found, written, err)
			}
			for _, harm := range everyHarm(t, whole) {
				t.Run(harm.String(), func(t *testing.T) { checkHarm(t, clone(t, whole), harm, written) })
			}
		})
	}
}

func checkHarm(t *testing.T, fs vfs.FS, harm damage.Harm, written int) {
	if err := harm.Do(fs, dir); err != nil {
		t.Fatal(err)
	}
	before, _ := damage.Files(fs, dir)
	found, err := survivors(t, fs, func(*Stepped) {})
	foundAtStart := err == nil
	if errors.Is(err, ErrDamaged) {
		found, err = survivors(t, fs, func(*Stepped) {})
	}
	if err != nil {
		t.Fatal(err)
	}
	kept, _ := damage.Files(fs, dir+asideSuffix+"1")
	switch {
	case len(kept) == 0 && found < written && !strings.HasSuffix(harm.File, ".log"):
		t.Errorf("only %d of %d writes are left, and the store was not set aside", found, written)
	case len(kept) > 0 && found > 0:
		t.Errorf("%d writes are found in a store that should be new", found)
	case len(kept) > 0 && foundAtStart && !slices.Equal(kept, before):
		t.Errorf("of %v, only %v were set aside", before, kept)
	}
}

func TestScrubFindsDamageThatNothingReads(t *testing.T) {
	whole := vfs.NewMem()
	live(t, whole, 0, 120, 0)
	for _, harm := range everyHarm(t, whole) {
		if !strings.HasSuffix(harm.File, ".sst") {
			continue
		}
		fs := clone(t, whole)
		_, err := survivors(t, fs, func(d *Stepped) {
			if err := harm.Do(fs, dir); err != nil {
				t.Fatal(err)
			}
			d.Scrub()
			t.Errorf("the scrub missed: %v", harm)
		})
		if found, again := survivors(t, fs, (*Stepped).Scrub); !errors.Is(err, ErrDamaged) || found > 0 || again != nil {
			t.Errorf("%v gave %v, and the next start found %d writes and %v", harm, err, found, again)
		}
	}
}

func TestTroubleWithTheMachineCondemnsNoStore(t *testing.T) {
	fs := vfs.NewMem()
	written := live(t, fs, 0, 70, 20)
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.EACCES, syscall.EROFS, syscall.ENOSPC} {
		for _, class := range []string{"LOCK", "MANIFEST", "OPTIONS", ".log", ".sst"} {
			troubled := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if strings.Contains(op.Path, class) {
					return fmt.Errorf("%s: %w", op.Path, errno)
				}
				return nil
			}))
			if _, err := OpenStepped(troubled, dir, nil, nil); !errors.Is(err, errno) || errors.Is(err, ErrDamaged) {
				t.Errorf("%v on %s: %v", errno, class, err)
			}
		}
	}
	if found, err := survivors(t, fs, (*Stepped).Scrub); found != written || err != nil {
		t.Fatalf("%d of %d writes are left: %v", found, written, err)
	}
}

func TestAStoreThatAFullDiskLeftUnmadeIsNotDamaged(t *testing.T) {
	fs := vfs.NewMem()
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	manifest, err := fs.Create(fs.PathJoin(dir, "MANIFEST-000001"), vfs.WriteCategoryUnspecified)
	if err != nil || manifest.Close() != nil {
		t.Fatal(err)
	}
	written := live(t, fs, 0, 20)
	if found, err := survivors(t, fs, (*Stepped).Scrub); found != written || err != nil {
		t.Errorf("%d of %d writes are left: %v", found, written, err)
	}
	if _, err := fs.Stat(dir + asideSuffix + "1"); err == nil {
		t.Error("it was set aside")
	}
}

// Pebble takes the loss of unsynced data for what it is only by the rules that
// also hide damage, so a power cut at each step must not look like damage.
func TestAPowerCutAtAnyStepOfAnUpgradeLosesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	written := liveUnnumbered(t, fs, 40, 40)
	cuts := make(chan vfs.FS, 1000)
	live(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})), written, 60)
	close(cuts)
	for cut := range cuts {
		if found, err := survivors(t, cut, (*Stepped).Scrub); found < written || err != nil {
			t.Fatalf("%d of %d writes are left: %v", found, written, err)
		}
	}
}

func TestEveryDamagedStoreIsKept(t *testing.T) {
	fs := vfs.NewMem()
	for range 3 {
		live(t, fs, 0, 10)
		_, _ = survivors(t, fs, func(d *Stepped) { d.Damaged(errors.New("a page is missing")) })
	}
	d := openStepped(t, fs)
	defer func() { _ = d.Close() }()
	if aside := d.SetAside(); len(aside) != 3 || d.Get(key(0)) != nil {
		t.Fatalf("set aside: %v", aside)
	}
}

func TestSteppedLeavesTheSameFilesEachTime(t *testing.T) {
	files := func() string {
		fs := vfs.NewMem()
		live(t, fs, 0, 400, 70, 400)
		return fs.String()
	}
	for first, i := files(), 0; i < 5; i++ {
		if again := files(); again != first {
			t.Fatalf("first:\n%s\nthen:\n%s", first, again)
		}
	}
}

func TestAStoreWithAnUnreadableSectorIsSetAside(t *testing.T) {
	memory := vfs.NewMem()
	live(t, memory, 0, 70, 60)
	var bad atomic.Bool
	failing := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	if _, failure := survivors(t, failing, func(*Stepped) { bad.Store(true) }); !errors.Is(failure, ErrDamaged) {
		t.Errorf("the read fails with %v", failure)
	}
	if d := openStepped(t, memory); len(d.SetAside()) != 1 || d.Close() != nil {
		t.Error("the next start does not set the store aside")
	}
}
