package pebbledisk

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A process that has been killed keeps its lock until its last thread has ended, which is slow on a busy machine.
const (
	lockTries = 200
	lockPause = 50 * time.Millisecond
)

// ErrInUse means that the store's lock is held.
var ErrInUse = errors.New("another process has the store open")

// lock takes the store's lock, and waits for a while if another process has it.
func (s store) lock() (*pebble.Lock, error) {
	for try := 1; ; try++ {
		lock, err := pebble.LockDirectory(s.dir, s.fs)
		switch {
		case !errors.Is(err, syscall.EAGAIN):
			return lock, err
		case try == lockTries:
			return nil, fmt.Errorf("%w: %w", ErrInUse, err)
		}
		time.Sleep(lockPause)
	}
}
