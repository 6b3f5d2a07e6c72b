// Package bell has timers that are cheap for a process that mostly sleeps. One of the runtime's wakes
// its poller twice, its monitor thread, and a thread to look for work, even if it has since been put off.
// One of these wakes one thread once. See journal/wake-ups.md.
package bell

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// longestWait bounds the harm when the owner's clock is stepped.
const longestWait = time.Second

// Timer rings no later than the time that it was set for, on its owner's clock, and may ring early.
// Rings never overlap. After each it is not set.
type Timer[T ~int64] struct {
	now  func() T
	ring func()
	// ringing keeps a process that has fallen behind from piling rings up on its lock.
	ringing sync.Mutex

	mu  sync.Mutex
	due T
	// ringsAt is when the alarm goes off, if the Timer is set.
	ringsAt time.Time
	alarm   *alarm
	// hurried is what ringsAt was when Hurry last set its timer.
	hurried time.Time
	hurry   *time.Timer
}

// New returns a Timer that is not set. It rings no more once ctx has ended.
func New[T ~int64](ctx context.Context, now func() T, ring func()) (t *Timer[T], err error) {
	t = &Timer[T]{now: now, due: math.MaxInt64}
	t.ring = func() {
		t.ringing.Lock()
		defer t.ringing.Unlock()
		if t.unset() && ctx.Err() == nil {
			ring()
		}
	}
	t.alarm, err = newAlarm(ctx, t.ring)
	return t, err
}

// unset reports whether the time had come.
func (t *Timer[T]) unset() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.due == math.MaxInt64 {
		return false
	}
	if left := time.Until(t.ringsAt); left > 0 {
		t.alarm.set(left)
		return false
	}
	t.due = math.MaxInt64
	return true
}

// Set asks for a ring by that time, and leaves an earlier one alone. So callers need not agree on an order.
func (t *Timer[T]) Set(due T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if due < t.due {
		t.arm(due, t.waitFor(due))
	}
}

// Move is Set for a caller who knows that no earlier ring is needed any more.
func (t *Timer[T]) Move(due T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case due < t.due:
		t.arm(due, t.waitFor(due))
	case t.due != math.MaxInt64:
		// Some times recede with every packet. A ring is put off only once that doubles the wait, which takes few system calls.
		if wait := t.waitFor(due); wait > max(2*time.Until(t.ringsAt), time.Millisecond) {
			t.arm(min(due, math.MaxInt64-1), wait)
		}
	}
}

func (t *Timer[T]) waitFor(due T) time.Duration {
	return min(time.Duration(due-min(due, t.now())), longestWait)
}

func (t *Timer[T]) arm(due T, wait time.Duration) {
	t.due, t.ringsAt = due, time.Now().Add(wait)
	t.alarm.set(wait)
}

// Hurry lets the ring that is set go ahead of the sockets. It otherwise takes its turn among them, which is long in an overloaded process.
func (t *Timer[T]) Hurry() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.due == math.MaxInt64 || t.hurried.Equal(t.ringsAt) {
		return
	}
	if t.hurried = t.ringsAt; t.hurry == nil {
		t.hurry = time.AfterFunc(time.Until(t.ringsAt), t.ring)
	} else {
		t.hurry.Reset(time.Until(t.ringsAt))
	}
}

// LongWork must come before work that may keep a core for many milliseconds with no system call. It wakes the runtime's
// monitor thread, which then shares the core out until the process is idle. No ring does that.
func LongWork() { wakeMonitor() }

// NewMakeWay returns a function for long work to call between its turns. That returns once the runtime has looked at its sockets
// and timer files, or ctx has ended. While every core is busy it otherwise looks only every 10 to 20 ms, and Gosched does not make it.
func NewMakeWay(ctx context.Context) (makeWay func(), err error) {
	var next atomic.Value
	next.Store(make(chan struct{}))
	timer, err := New(ctx, func() int64 { return 0 }, func() { close(next.Swap(make(chan struct{})).(chan struct{})) })
	return func() {
		rung := next.Load().(chan struct{})
		timer.Set(0)
		select {
		case <-rung:
		case <-ctx.Done():
		}
		LongWork()
	}, err
}
