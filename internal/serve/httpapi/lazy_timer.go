package httpapi

import (
	"errors"
	"sync"
	"time"
)

// A request moves its connection's deadlines ten times, and hardly one of those times ever comes. Moving the
// runtime's timers for that took a twentieth of an answer's CPU. See journal/http-server.md.

// lazyTimer moves the runtime's timer only to an earlier time. If that rings too soon, it is set again.
type lazyTimer struct {
	// change is told when the time has come, and when it has been put off again. It must not call the timer.
	change func(come bool)

	mu sync.Mutex
	// These are zero for never.
	due, ringsAt  time.Time
	timer         *time.Timer
	come, stopped bool
}

func (t *lazyTimer) set(due time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = due
	t.review()
}

func (t *lazyTimer) ring() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ringsAt = time.Time{}
	t.review()
}

func (t *lazyTimer) review() {
	come := false
	if !t.stopped && !t.due.IsZero() && (t.ringsAt.IsZero() || t.due.Before(t.ringsAt)) {
		switch wait := time.Until(t.due); {
		case wait <= 0:
			come = true
		case t.timer == nil:
			t.timer, t.ringsAt = time.AfterFunc(wait, t.ring), t.due
		default:
			t.ringsAt = t.due
			t.timer.Reset(wait)
		}
	}
	if come != t.come {
		t.come = come
		t.change(come)
	}
}

// stop is for good.
func (t *lazyTimer) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopped = true; t.timer != nil {
		t.timer.Stop()
	}
}

// expiring returns a lazyTimer's change for one of a socket's deadlines.
func expiring(setDeadline func(time.Time) error) func(bool) {
	return func(come bool) {
		var at time.Time
		if come {
			at = time.Unix(1, 0)
		}
		_ = setDeadline(at) // the next use finds a closed connection
	}
}

func (c *gatheringConn) SetReadDeadline(t time.Time) error {
	c.reads.set(t)
	return nil
}

func (c *gatheringConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}
