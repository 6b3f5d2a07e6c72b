package daemon

import (
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
)

// Now reads the wall clock.
func Now() roster.Time { return roster.TimeOf(time.Now()) }

// Timer rings no later than the earliest time that it was set for, and may
// ring early. Most calls into a node leave its due time alone, and cost nothing here.
type Timer struct {
	mu    sync.Mutex
	due   roster.Time
	now   func() roster.Time
	timer *time.Timer
}

// NewTimer returns a Timer that is not set.
func NewTimer(now func() roster.Time, ring func()) *Timer {
	t := &Timer{due: roster.Never, now: now}
	t.timer = time.AfterFunc(time.Hour, func() {
		t.mu.Lock()
		t.due = roster.Never
		t.mu.Unlock()
		ring()
	})
	t.timer.Stop()
	return t
}

// Set asks for a ring by that time.
func (t *Timer) Set(due roster.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due < t.due {
		// The cap bounds the harm when the wall clock is stepped.
		t.due = due
		t.timer.Reset(min(due.Sub(t.now()), time.Second))
	}
}
