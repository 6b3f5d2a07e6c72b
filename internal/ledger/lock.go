package ledger

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/steady"
)

// epochLock counts the times that it is taken for writing, and each ends every view.
//
// The writer waits for the slowest reader, once for each batch, and has the process's lock meanwhile. So that
// wait is measured, and a reader of several parts lets go between two of them. See journal/hurricane-full-size.md.
type epochLock struct {
	sync.RWMutex
	epoch uint64
	// wanted is set while the writer waits.
	wanted atomic.Bool
	// waited is how long it has in all, in nanoseconds, unless clock is nil.
	waited atomic.Int64
	clock  func() steady.Time
}

func (m *epochLock) Lock() {
	m.lockKeepingViews()
	m.epoch++
}

// lockKeepingViews is for a frequent change that bears on no silence, but through reindex.
func (m *epochLock) lockKeepingViews() {
	if m.TryLock() {
		return
	}
	if m.clock != nil {
		defer func(asked steady.Time) { m.waited.Add(int64(m.clock().Sub(asked))) }(m.clock())
	}
	m.wanted.Store(true)
	m.RWMutex.Lock()
	m.wanted.Store(false)
}

// TimeBy gives HeldUp a monotonic clock, or nil. It must come before any reader.
func (l *Ledger) TimeBy(clock func() steady.Time) { l.mu.clock = clock }

// HeldUp returns how long changes have waited for readers in all. It needs no lock.
func (l *Ledger) HeldUp() time.Duration { return time.Duration(l.mu.waited.Load()) }
