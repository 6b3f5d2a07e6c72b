package httpapi

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/shard/clock"
)

// Actions count in the order of the times at which a process took them. One
// that lay in a socket while the process was stalled would get too late a time,
// and could undo what its sender has done since at another replica.

const (
	// A process that has not run for stallAfter has stalled. Within drainFor
	// it has read the requests that waited.
	stallAfter = 500 * time.Millisecond
	drainFor   = 2 * time.Second
)

// stallDetector notices that the process has not been running.
type stallDetector struct {
	mu           sync.Mutex
	ran, resumed time.Time
	// absences counts the stalls, and the suspensions of the machine, which only the wall clock shows.
	absences uint64
	// sleeps counts the stalls that would put a clock out of step, had it stopped too.
	sleeps uint64
}

func (w *stallDetector) run(ctx context.Context) {
	for ; ctx.Err() == nil; <-bell.Next(stallAfter / 4) {
		w.draining(time.Now())
	}
}

// draining notes that the process runs, and reports whether it has just been stalled.
func (w *stallDetector) draining(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.ran.IsZero() && now.Sub(w.ran) > stallAfter {
		w.resumed = now
	}
	if !w.ran.IsZero() && now.Sub(w.ran) > clock.Tolerance {
		w.sleeps++
	}
	if !w.ran.IsZero() && max(now.Sub(w.ran), now.Round(0).Sub(w.ran)) > stallAfter {
		w.absences++
	}
	w.ran = now
	return now.Sub(w.resumed) < drainFor
}

// absent notes that the process runs, and returns how often it has not.
func (w *stallDetector) absent(now time.Time) uint64 {
	w.draining(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.absences
}

// slept is absent for sleeps.
func (w *stallDetector) slept(now time.Time) uint64 {
	w.draining(now)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sleeps
}

// refuseStale refuses an action that may have waited out a stall. One that
// expects 100 Continue cannot have been given up: its sender has yet to send
// the body, and does so only if it is still waiting.
func (s *Server) refuseStale(c *call) error {
	awaited := strings.EqualFold(c.Request.Header.Get("Expect"), "100-continue") && c.ContentLength != 0
	if !awaited && (c.metStall || s.stalls != nil && s.stalls.draining(time.Now())) {
		return problem(http.StatusServiceUnavailable, "%v was stalled, and cannot tell how long this request waited: nothing was done, so send it again", s.addr())
	}
	return nil
}
