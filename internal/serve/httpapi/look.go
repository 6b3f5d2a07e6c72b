package httpapi

import (
	"context"

	"example.com/levee/internal/shard/control"
)

// A reply without a label must have all that was confirmed before its request, or be marked. So it waits
// for a word from the other replicas, or else from storage, that was asked for after it arrived.

// lookKey has, in a request's context, the control.Look that the request has waited for.
type lookKey struct{}

// catchUpFor waits for that word, and for another server to show that the process has not just woken. It reports whether one has.
// A process with no replica has missed no records.
func (s *Server) catchUpFor(c *call) (awake bool) {
	if s.Plan.Replicas == 1 {
		return true
	}
	check, settled := s.Node.CheckAwake(s.Now()), false
	look := s.awaitLook(c.Context(), func() bool {
		if !settled {
			awake, settled = check(s.Now())
		}
		return settled
	})
	c.Request = c.WithContext(context.WithValue(c.Context(), lookKey{}, look))
	return awake
}

// lookFor returns a request's look, or a new one for work that is no request.
func (s *Server) lookFor(ctx context.Context) *control.Look {
	if look, found := ctx.Value(lookKey{}).(*control.Look); found {
		return look
	}
	return s.awaitLook(ctx, func() bool { return true })
}

// withLook returns a context that has one.
func (s *Server) withLook(ctx context.Context) context.Context {
	return context.WithValue(ctx, lookKey{}, s.lookFor(ctx))
}

// awaitLook also asks another question, so that the two share their round trips.
func (s *Server) awaitLook(ctx context.Context, also func() bool) *control.Look {
	look := s.Node.BeginLook(s.Now())
	s.until(ctx, control.PeerWait+s.Plan.Deadline+s.Node.RoundTrip()*3/2, func() bool {
		other, settled := also(), look.Settled(s.Now())
		s.Wake()
		return other && settled
	})
	return look
}
