package httpapi

import (
	"context"
	"time"
)

// until asks done whenever the node may have changed, until it is true. It reports false if patience runs out or ctx ends first.
func (s *Server) until(ctx context.Context, patience time.Duration, done func() bool) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		changed := s.Node.Changed()
		if done() {
			return true
		}
		if ctx.Err() != nil {
			return false
		}
		// A busy node changes all the time, so a wait that has lasted asks less and less often.
		time.Sleep(min(time.Since(began)/8, longestRest))
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// longestRest is the most that until may be late by.
const longestRest = 50 * time.Millisecond
