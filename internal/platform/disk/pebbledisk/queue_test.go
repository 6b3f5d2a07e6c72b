package pebbledisk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

func openQueued(t *testing.T, dir string, o Options) *Disk {
	if o.Queue, o.Fail = 1<<30, func(err error) { panic(err) }; o.Synced == nil {
		o.Synced = func(uint64) {}
	}
	d, err := Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func TestReadsSeeEveryWriteHoweverFarTheQueueIsBehind(t *testing.T) {
	d, want, random := openQueued(t, "store", Options{FS: vfs.NewMem()}), disk.NewMemory(), rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return []byte{'a' + byte(random.IntN(20))} }
	for round := range 300 {
		if round%2 == 0 {
			d.writing.Lock() // so that Pebble takes nothing
		}
		for step := range random.IntN(20) {
			changes := make([]disk.Change, random.IntN(4))
			for i := range changes {
				if changes[i] = (disk.Change{Key: key(), Value: bytes.Repeat(key(), random.IntN(3))}); random.IntN(6) == 0 {
					changes[i] = disk.Change{Key: key(), End: key()}
				}
			}
			from, to, most := key(), key(), 1+random.IntN(20)
			var seen [2][]string
			for i, store := range []disk.Disk{d, want} {
				store.Write(changes...)
				seen[i] = []string{fmt.Sprint(string(store.Get(from)), store.Get(from) == nil)}
				store.Scan(from, to, func(key, value []byte) bool {
					seen[i] = append(seen[i], fmt.Sprintf("%s=%s", key, value))
					return len(seen[i]) <= most
				})
			}
			if !slices.Equal(seen[0], seen[1]) {
				t.Errorf("round %d, step %d: it reads %v, not %v", round, step, seen[0], seen[1])
			}
		}
		if round%2 == 0 {
			d.writing.Unlock()
		}
	}
	if d.queue.drain(); d.Queued()+d.queue.values.Len()+len(d.queue.deletions) != 0 {
		t.Errorf("it keeps %d bytes, %d values and %d deletions", d.Queued(), d.queue.values.Len(), len(d.queue.deletions))
	}
}

func TestAReadSeesWritesThatNobodyHasReadBefore(t *testing.T) {
	d, want, random := openQueued(t, "store", Options{FS: vfs.NewMem()}), disk.NewMemory(), rand.New(rand.NewPCG(3, 4))
	key := func() []byte { return []byte{'k', byte(random.IntN(200))} }
	for round := range 200 {
		if round%2 == 0 {
			d.writing.Lock()
		}
		for range random.IntN(1 + mostUnindexed*2>>random.IntN(10)) {
			change := disk.Change{Key: key(), Value: key()}
			if random.IntN(30) == 0 {
				change = disk.Change{Key: key(), End: key()}
				d.InTurn(func() {})
			}
			d.Write(change)
			want.Write(change)
		}
		var seen [2][]byte
		for i, store := range []disk.Disk{d, want} {
			store.Scan([]byte("k"), []byte("l"), func(key, value []byte) bool {
				seen[i] = slices.Concat(seen[i], key, value)
				return true
			})
		}
		if round%2 == 0 {
			d.writing.Unlock()
		}
		if !bytes.Equal(seen[0], seen[1]) {
			t.Fatalf("round %d: it reads %x, not %x", round, seen[0], seen[1])
		}
	}
}

func TestAFrozenDiskHoldsUpNoWriteAndASyncCoversAllThatWereQueued(t *testing.T) {
	var frozen sync.RWMutex
	fs, afterPowerCut := vfs.NewCrashableMem(), make(chan vfs.FS, 1)
	d := openQueued(t, "store", Options{FS: fs, Synced: func(uint64) { afterPowerCut <- fs.CrashClone(vfs.CrashCloneCfg{}) },
		Interfere: func(bool) error {
			frozen.RLock()
			defer frozen.RUnlock()
			return nil
		}})
	frozen.Lock()
	const writes = 200 // many memtables
	for i := range byte(writes) {
		d.Write(disk.Change{Key: []byte{'k', i}, Value: make([]byte, 64<<10)})
	}
	d.Sync(1)
	frozen.Unlock()
	again := openQueued(t, "store", Options{FS: <-afterPowerCut})
	for i := range byte(writes) {
		if again.Get([]byte{'k', i}) == nil {
			t.Fatalf("write %d is lost", i)
		}
	}
}

func TestASnapshotHasWhatWasQueued(t *testing.T) {
	dir := t.TempDir()
	d := openQueued(t, filepath.Join(dir, "store"), Options{})
	for i := range byte(100) {
		d.Write(disk.Change{Key: []byte{'k', i}, Value: make([]byte, 64<<10)})
	}
	if err := d.Snapshot(filepath.Join(dir, "copy")); err != nil || openQueued(t, filepath.Join(dir, "copy"), Options{}).Get([]byte{'k', 99}) == nil {
		t.Errorf("it does not: %v", err)
	}
}

func TestAWriteWaitsOnceTheQueueIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(2 * changeRoom)
		go func() {
			for range 5 {
				q.add([]disk.Change{{Key: []byte("k")}})
			}
			q.close()
		}()
		if synctest.Wait(); q.added != 2 {
			t.Errorf("it holds %d writes", q.added)
		}
		if q.feed(func([]disk.Change) {}); q.taken != 5 {
			t.Errorf("%d writes are passed on", q.taken)
		}
	})
}

func TestNoLaterWriteOrSyncPassesAChore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		synced, release := make(chan uint64, 1), make(chan struct{})
		d := openQueued(t, "store", Options{FS: vfs.NewMem(), Synced: func(ticket uint64) { synced <- ticket }})
		d.InTurn(func() { <-release })
		d.Write(disk.Change{Key: []byte("later"), Value: []byte("x")})
		d.Sync(1)
		if synctest.Wait(); d.Queued() == 0 || len(synced) > 0 || d.Get([]byte("later")) == nil {
			t.Error("the write or the sync went first, or the write cannot be read")
		}
		close(release)
		if <-synced; d.Queued() > 0 {
			t.Error("the write is still queued")
		}
	})
}
