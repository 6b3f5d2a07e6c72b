package roles

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"example.com/levee/internal/shard/standby"
)

// wakingTurns rations the wakings of a machine's standbys, by locks on files in its directory. The kernel frees the lock of a process that dies.
type wakingTurns struct {
	dir  string
	log  *slog.Logger
	held *os.File
}

// Take gives a turn if the locks cannot be used at all, since a shard needs its standby more than the machine needs the ration.
func (t *wakingTurns) Take() bool {
	for turn := range standby.TurnsAtOnce {
		err := t.lock(filepath.Join(t.dir, fmt.Sprintf("waking-%d.lock", turn)))
		if errors.Is(err, syscall.EWOULDBLOCK) {
			continue
		}
		if err != nil {
			t.log.Warn("waking without a turn", "error", err)
		}
		return true
	}
	return false
}

func (t *wakingTurns) lock(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return errors.Join(err, file.Close())
	}
	t.held = file
	return nil
}

func (t *wakingTurns) Give() {
	if t.held != nil {
		_ = t.held.Close() // nothing was written
		t.held = nil
	}
}
