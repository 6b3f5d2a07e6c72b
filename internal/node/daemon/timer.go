package daemon

import (
	"math"
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Now reads the wall clock.
func Now() roster.Time { return roster.TimeOf(time.Now()) }

var started = time.Now()

// steadyNow reads the monotonic clock.
func steadyNow() steady.Time { return steady.Start.Add(time.Since(started)) }

// Timer rings no later than the earliest time that it was set for, and may
// ring early. Most calls into a node leave its due time alone, and cost nothing here.
type Timer[T roster.Time | steady.Time] struct {
	ringing sync.Mutex

	mu    sync.Mutex
	due   T
	now   func() T
	timer *time.Timer
}

// NewTimer returns a Timer that is not set.
func NewTimer[T roster.Time | steady.Time](now func() T, ring func()) *Timer[T] {
	t := &Timer[T]{due: math.MaxInt64, now: now}
	t.timer = time.AfterFunc(time.Hour, func() {
		// Rings must not overlap, or a process that has fallen behind would pile them up on its lock. Until
		// this one's turn its time stays due, so no other is started.
		t.ringing.Lock()
		defer t.ringing.Unlock()
		t.mu.Lock()
		t.due = math.MaxInt64
		t.mu.Unlock()
		ring()
	})
	t.timer.Stop()
	return t
}

// Set asks for a ring by that time.
func (t *Timer[T]) Set(due T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due < t.due {
		// The cap bounds the harm when the wall clock is stepped.
		t.due = due
		t.timer.Reset(min(time.Duration(due-t.now()), time.Second))
	}
}
