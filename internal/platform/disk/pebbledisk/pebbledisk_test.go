package pebbledisk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/levee/internal/platform/disk"
)

func open(t *testing.T, fs vfs.FS) (*Disk, chan uint64) {
	t.Helper()
	synced := make(chan uint64, 1)
	d, err := Open("data", Options{FS: fs, Synced: func(ticket uint64) { synced <- ticket }, Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	return d, synced
}

func key(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }

func contents(d disk.Disk, from, to []byte) (all []string) {
	d.Scan(from, to, func(key, value []byte) bool {
		all = append(all, string(key)+string(value))
		return true
	})
	return all
}

func TestPowerLossKeepsAPrefixWithAllThatWasSynced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d, synced := open(t, fs)
	value := bytes.Repeat([]byte{7}, 3000) // several log files a round
	written, lost := 0, false
	write := func(n int) {
		for range n {
			d.Write(disk.Change{Key: key(written), Value: value})
			written++
		}
	}
	for round := range uint64(8) {
		write(500)
		d.Sync(round)
		if ticket := <-synced; ticket != round {
			t.Fatalf("ticket %d came back as %d", round, ticket)
		}
		durable := written
		write(20)

		after, _ := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		found := len(contents(after, key(0), key(written)))
		if found < durable || after.Get(key(found-1)) == nil || after.Get(key(found)) != nil {
			t.Fatalf("%d writes were synced; the %d that survive are too few or no prefix", durable, found)
		}
		lost = lost || found < written
	}
	if !lost {
		t.Fatal("no power cut lost an unsynced write, so the test shows nothing")
	}
}

func TestAgreesWithMemory(t *testing.T) {
	d, _ := open(t, vfs.NewMem())
	model := disk.NewMemory()
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		a, b := key(random.IntN(50)), key(random.IntN(50))
		change := disk.Change{Key: a, Value: b[:random.IntN(5)]}
		if random.IntN(10) == 0 {
			change = disk.Change{Key: a, End: b}
		}
		d.Write(change)
		model.Write(change)
		if !reflect.DeepEqual(d.Get(b), model.Get(b)) || !reflect.DeepEqual(contents(d, b, a), contents(model, b, a)) {
			t.Fatalf("differs after %v", change)
		}
	}
}

func TestAFailedSyncIsNeverReportedAsDone(t *testing.T) {
	var full atomic.Bool
	outcome := make(chan error, 1)
	d, err := Open("data", Options{
		FS:     vfs.NewMem(),
		Synced: func(uint64) { outcome <- errors.New("synced") },
		Fail:   func(error) { outcome <- nil; select {} },
		Interfere: func(bool) error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	d.Write(disk.Change{Key: key(1), Value: key(1)})
	d.Sync(1)
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
}
