package pebbledisk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/levee/internal/platform/files"
)

// A log that has lost its end reads like one that was never longer. So syncedFile has the number of a write that was
// durable. It is written after each sync and is not synced itself: it may be behind the log, but is never ahead of a whole one.
const syncedFile = "SYNCED"

// syncedMark is that file, or nil for a store that is not on the machine's file system.
type syncedMark struct{ file *os.File }

// cutFile is in a store that was opened with such a log. A running node gets those writes back from other copies, if it reaches them.
const cutFile = "CUT"

// OnceCut fails if the store has ever been opened with a log that had lost its end.
func OnceCut(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, cutFile)); err == nil {
		return fmt.Errorf("%w: its log had lost its end at an earlier start, and it may not have caught up since", ErrDamaged)
	}
	return nil
}

// openSyncedMark takes the number of the last write that opening has found.
func openSyncedMark(dir string, found uint64) (*syncedMark, error) {
	if lastSynced(dir) > found {
		if err := errors.Join(os.WriteFile(filepath.Join(dir, cutFile), nil, 0o600), files.Sync(dir)); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(filepath.Join(dir, syncedFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &syncedMark{file}, nil
}

// set writes the number, and then its complement as a check.
func (m *syncedMark) set(write uint64) error {
	if m == nil {
		return nil
	}
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, write), ^write), 0)
	return err
}

func (m *syncedMark) close() error {
	if m == nil {
		return nil
	}
	return m.file.Close()
}

// lastSynced returns 0 if the file is missing or damaged.
func lastSynced(dir string) uint64 {
	b, _ := os.ReadFile(filepath.Join(dir, syncedFile))
	if len(b) != 16 || binary.BigEndian.Uint64(b) != ^binary.BigEndian.Uint64(b[8:]) {
		return 0
	}
	return binary.BigEndian.Uint64(b)
}
