package budget

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/steady"
)

// Cause is what the lock is held for.
type Cause uint8

// A turn is for Other until it is said to be for something else.
const (
	Other Cause = iota
	// Messages are from storage nodes and peers. Batches are those of them that bring readings or records, and Segments those that bring history.
	Messages
	Batches
	Segments
	// Timers are those of probes, deadlines and the peers.
	Timers
	// Upkeep is each node's and subregion's heartbeat, and the process's own.
	Upkeep
	Detector
	// Judging is that of late readings, for danger.
	Judging
	Sealing
	Checkpoint
	// Causes is how many there are.
	Causes
)

func (c Cause) String() string {
	return [Causes]string{"other", "messages", "batches", "segments", "timers", "upkeep", "detector", "judging", "sealing", "checkpoint"}[c]
}

// Bounds are the upper ends of a Histogram's buckets, but for the last.
var Bounds = [...]time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 10 * time.Millisecond,
	20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, time.Second}

// Histogram counts durations. It is safe for concurrent use.
type Histogram struct {
	Counts [len(Bounds) + 1]atomic.Uint64
	// Sum is in nanoseconds.
	Sum atomic.Int64
}

func (h *Histogram) add(d time.Duration) {
	bucket, _ := slices.BinarySearch(Bounds[:], d)
	h.Counts[bucket].Add(1)
	h.Sum.Add(int64(d))
}

// Times has each turn at a lock, and each wait for one that was not free.
type Times struct {
	Held   [Causes]Histogram
	Waited Histogram
}

// Lock is a mutex that measures its turns.
type Lock struct {
	// Clock is monotonic. If it is nil, no turn takes any time.
	Clock func() steady.Time
	Times Times

	mu    sync.Mutex
	cause Cause
	since steady.Time
}

func (l *Lock) now() steady.Time {
	if l.Clock == nil {
		return 0
	}
	return l.Clock()
}

// Lock begins a turn.
func (l *Lock) Lock() {
	if l.TryLock() {
		return
	}
	asked := l.now()
	l.mu.Lock()
	l.cause, l.since = Other, l.now()
	l.Times.Waited.add(l.since.Sub(asked))
}

// TryLock begins a turn if the lock is free, and reports whether it was.
func (l *Lock) TryLock() bool {
	if !l.mu.TryLock() {
		return false
	}
	l.cause, l.since = Other, l.now()
	return true
}

// For says what the turn is for.
func (l *Lock) For(c Cause) { l.cause = c }

// Held returns how long the turn has lasted.
func (l *Lock) Held() time.Duration { return l.now().Sub(l.since) }

// Unlock ends the turn.
func (l *Lock) Unlock() {
	cause, held := l.cause, l.Held()
	l.mu.Unlock()
	l.Times.Held[cause].add(held)
}
