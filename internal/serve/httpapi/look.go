package httpapi

import (
	"context"
	"slices"
	"time"

	"example.com/levee/internal/gateway/convoy"
	"example.com/levee/internal/proto/roster"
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
	found := s.awaitLook(c.Context(), lookAndCheckAwake)
	c.Request = c.WithContext(context.WithValue(c.Context(), lookKey{}, found.look))
	return found.awake
}

// lookFor returns a request's look, or a new one for work that is no request.
func (s *Server) lookFor(ctx context.Context) *control.Look {
	if look, found := ctx.Value(lookKey{}).(*control.Look); found {
		return look
	}
	return s.awaitLook(ctx, lookAtRecords).look
}

// withLook returns a context that has one.
func (s *Server) withLook(ctx context.Context) context.Context {
	return context.WithValue(ctx, lookKey{}, s.lookFor(ctx))
}

// looked is what one wait for that word has found.
type looked struct {
	look  *control.Look
	awake bool
}

// lookLanes has the requests that wait together share one look, which begins after the last of them came.
// Each look polls the node under its lock, so in an overload one for each list would keep the ledger from the readings.
type lookLanes = convoy.Lanes[lookKind, struct{}, looked]

// lookKind is what a look must show.
type lookKind uint8

const (
	lookAtRecords lookKind = iota
	lookAndCheckAwake
	// lookAtPosts covers instruments' readings too.
	lookAtPosts
)

// lookSpacing is how long a request waits for the look before its own to end, in a process that keeps up.
const lookSpacing = 20 * time.Millisecond

func (s *Server) awaitLook(ctx context.Context, kind lookKind) looked {
	found, err := s.looks.Join(ctx, kind, time.Duration(float64(lookSpacing)*s.Overload()), struct{}{})
	if err != nil {
		return looked{look: s.Node.BeginLook(s.Now())} // nothing has been heard for it, so it vouches for nothing
	}
	return found[0]
}

// takeLook asks both questions at once, so that they share their round trips.
func (s *Server) takeLook(ctx context.Context, kind lookKind, callers []struct{}) []looked {
	begin, checkAwake := s.Node.BeginLook, kind == lookAndCheckAwake
	if kind == lookAtPosts {
		begin = s.Node.BeginLookAtPosts
	}
	var check func(roster.Time) (awake, settled bool)
	if checkAwake {
		check = s.Node.CheckAwake(s.Now())
	}
	found, checked := looked{look: begin(s.Now())}, !checkAwake
	s.until(ctx, control.PeerWait+s.Plan.Deadline+s.Node.RoundTrip()*3/2, func() bool {
		if !checked {
			found.awake, checked = check(s.Now())
		}
		settled := found.look.Settled(s.Now())
		s.Wake()
		return checked && settled
	})
	return slices.Repeat([]looked{found}, len(callers))
}
