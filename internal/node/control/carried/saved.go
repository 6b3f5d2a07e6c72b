package carried

import (
	"encoding/binary"
	"fmt"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/report"
)

// A carried digest is in no log, so nothing could bring it back after a power cut. Each load is therefore synced as it
// comes, and entered again at a start, until a checkpoint has it. It is shown without waiting, since a slow disk must not hide a flood.

// The keys of those loads lie between these two.
const firstLoadKey, endLoadKey = "Carried/", "Carried0"

func (t *Receiver) save(vouched []report.Digest) {
	if len(vouched) == 0 {
		return
	}
	t.loads++
	t.disk.Write(disk.Change{Key: binary.BigEndian.AppendUint64([]byte(firstLoadKey), t.loads), Value: codec.Encode(vouched)})
	t.office.Sync()
}

// Replay must follow the reader's, since orders say which slots are owed.
func (t *Receiver) Replay() (err error) {
	var all []report.Digest
	t.disk.Scan([]byte(firstLoadKey), []byte(endLoadKey), func(key, blob []byte) bool {
		var load []report.Digest
		err = codec.DecodeOwn(blob, &load)
		all, t.loads = append(all, load...), binary.BigEndian.Uint64(key[len(firstLoadKey):])
		return err == nil
	})
	if err != nil {
		return fmt.Errorf("the carried digests since the last checkpoint are damaged: %w", err)
	}
	t.ledger.EnterCarried(t.owed(all))
	return nil
}

// ForgetSaved must follow a checkpoint. The disk keeps the order of the two writes.
func (t *Receiver) ForgetSaved() { disk.Clear(t.disk, []byte(firstLoadKey), []byte(endLoadKey)) }
