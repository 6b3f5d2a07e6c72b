package carried

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/steady"
)

// A carried digest is in no log, and only a storage node's memory could bring it back after a power cut. Each load is therefore
// synced as it comes, and entered again at a start, until a checkpoint has it. It is shown once it is synced.

// syncPatience is how long a load waits for that, since a frozen disk must not hide a flood.
const syncPatience = 500 * time.Millisecond

// The keys of those loads lie between these two.
const firstLoadKey, endLoadKey = "Carried/", "Carried0"

func loadKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(firstLoadKey), number)
}

// load is digests that came together.
type load struct {
	number  uint64
	at      steady.Time
	digests []report.Digest
}

func (t *Receiver) save(vouched []report.Digest) {
	if len(vouched) == 0 {
		return
	}
	t.loads++
	number := t.loads
	t.disk.Write(disk.Change{Key: loadKey(number), Value: codec.Encode(vouched)})
	t.unshown = append(t.unshown, load{number, t.clock.Steady(), vouched})
	t.office.AfterSync(func() { t.showWhile(func(l load) bool { return l.number <= number }) })
}

// ShowOverdue must be called several times a second.
func (t *Receiver) ShowOverdue() {
	t.showWhile(func(l load) bool { return t.clock.Steady().Sub(l.at) >= syncPatience })
}

func (t *Receiver) showWhile(due func(load) bool) {
	for len(t.unshown) > 0 && due(t.unshown[0]) {
		first := t.unshown[0]
		t.unshown = t.unshown[1:]
		t.ledger.EnterCarried(t.owed(first.digests))
		t.VoidRetirements()
	}
}

// Replay must follow the reader's, since orders say which slots are owed.
func (t *Receiver) Replay() (err error) {
	t.savedUpTo = t.ledger.Reported()
	var all []report.Digest
	t.disk.Scan([]byte(firstLoadKey), []byte(endLoadKey), func(key, blob []byte) bool {
		var digests []report.Digest
		err = codec.DecodeOwn(blob, &digests)
		all, t.loads = append(all, digests...), binary.BigEndian.Uint64(key[len(firstLoadKey):])
		return err == nil
	})
	if err != nil {
		return fmt.Errorf("the carried digests since the last checkpoint are damaged: %w", err)
	}
	t.ledger.EnterCarried(t.owed(all))
	return nil
}

// ForgetSaved must follow a checkpoint. The disk keeps the order of the two writes.
func (t *Receiver) ForgetSaved() {
	end := []byte(endLoadKey)
	if len(t.unshown) > 0 { // the checkpoint lacks those
		end = loadKey(t.unshown[0].number)
	}
	disk.Clear(t.disk, []byte(firstLoadKey), end)
}
