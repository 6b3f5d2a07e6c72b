package pebbledisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/levee/internal/platform/disk"
)

// unmarked returns the newest log of a store that an earlier release has left.
func unmarked(t *testing.T, writes int) (log string) {
	path, synced := t.TempDir(), make(chan uint64)
	d, err := Open(path, Options{Small: true, Synced: func(ticket uint64) { synced <- ticket }, Fail: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	for i := range writes {
		d.Write(disk.Change{Key: key(i), Value: valueOf(i)})
	}
	d.Sync(1)
	<-synced
	if err := errors.Join(d.Close(), os.Remove(filepath.Join(path, syncedFile))); err != nil {
		t.Fatal(err)
	}
	logs, _ := filepath.Glob(filepath.Join(path, "*.log"))
	return logs[len(logs)-1]
}

func TestALogOfAnEarlierReleaseThatIsCutInAWriteIsNoticed(t *testing.T) {
	log := unmarked(t, 120)
	if err := Torn(filepath.Dir(log)); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int64{logBlockSize + 5, logBlockSize, 4096, 600, 3, 0} {
		if err := errors.Join(os.Truncate(log, size), Torn(filepath.Dir(log))); !errors.Is(err, ErrDamaged) {
			t.Errorf("a log that is cut to %d bytes gives %v", size, err)
		}
	}
}

func TestTheRestOfAnOlderLogIsNoTornWrite(t *testing.T) {
	older, err := os.ReadFile(unmarked(t, 3000))
	if err != nil {
		t.Fatal(err)
	}
	log := unmarked(t, 3)
	own, err := os.ReadFile(log)
	if err != nil {
		t.Fatal(err)
	}
	own = own[:len(own)-logHeaderSize] // a process that is killed writes no trailer
	if err := errors.Join(os.WriteFile(log, append(own, older[len(own):]...), 0o600), Torn(filepath.Dir(log))); err != nil {
		t.Error(err)
	}
}
