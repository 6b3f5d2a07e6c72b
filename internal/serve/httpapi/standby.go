package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/levee/internal/platform/bell"
)

// A standby that sleeps is never ready, and so serves only what any process does before it has caught up: its health, and its revisions.

// reliefEvery is how often a standby that is awake looks whether it may sleep again.
const reliefEvery = 2 * time.Second

func (s *Server) refuseAsleep() error {
	return problem(http.StatusServiceUnavailable, "control %d is a standby, and sleeps while its shard has a replica: ask another", s.Index)
}

// onceAwake returns a task that a standby begins only when it has woken.
func (s *Server) onceAwake(ctx context.Context, task func(context.Context)) func() {
	return func() {
		select {
		case <-s.Node.Woken():
			task(ctx)
		case <-ctx.Done():
		}
	}
}

// sleeps reports whether another process is a standby that sleeps, as far as this one knows.
func (s *Server) sleeps(index int) bool {
	return s.Plan.IsStandby(index) && !s.Revisions.State().OnStandby(s.Plan.Serves(index))
}

// awaitRelief has a standby go back to sleep, which empties its store. The node sees to its records, and this to the kept answers.
func (s *Server) awaitRelief(ctx context.Context) {
	lacksKept := func(replica int) bool { return !s.keeper.LevelWith(ctx, replica) }
	for s.Plan.IsStandby(s.Index) {
		select {
		case <-bell.Next(reliefEvery):
		case <-ctx.Done():
			return
		}
		if s.Node.Relieved() && !slices.ContainsFunc(s.Plan.ReplicasOf(s.shard), lacksKept) {
			s.Node.GoToSleep(s.Now())
			s.Wake()
		}
	}
}
