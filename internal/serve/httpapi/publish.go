package httpapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// askPeersEvery is the least time between questions to other control processes, while storage can be reached only through them.
const askPeersEvery = 100 * time.Millisecond

// longestCrossing bounds the wait for long rules on a narrow link, so that a reply comes within the minute that proxies allow.
const longestCrossing = 45 * time.Second

// publish spreads the revisions that this process has, and waits until they are on its disk and in storage.
// While storage is out, a replica's disk will do, and the result is marked Unstored.
func (s *Server) publish(c *call) (api.Reach, error) {
	book := s.Revisions
	state := book.State()
	s.Wake()
	reach := api.Reach{Unreached: s.revisionSync.WithAll(c.Context())}
	if s.saveRevisions(c.Context()); !book.Saved(state) {
		return reach, problem(http.StatusServiceUnavailable,
			"control %d cannot write the change to its disk, which may be full or stalled; it is in force for now, but a restart may lose it, so repeat it", s.Index)
	}
	seconds := slices.DeleteFunc(slices.Clone(s.peers.Others()), func(i int) bool { return slices.Contains(reach.Unreached, i) || s.Node.LeavesWith(i) })
	byReplica := slices.ContainsFunc(seconds, func(i int) bool { return s.Plan.ConfirmTogether(s.Index, i) })
	reach.Unstored = !s.awaitStorage(c, state)
	switch _, awaited := s.Node.Copies(state); {
	case !reach.Unstored || byReplica && (awaited == 0 || s.Node.Isolated()):
		s.Node.ConfirmRevisions(state, !reach.Unstored)
		return reach, nil
	case len(seconds) > 0:
		return reach, unstored()
	}
	return reach, problem(http.StatusServiceUnavailable,
		"no other process has confirmed the change, so it is on one disk only; it may still take effect, and is safe to repeat")
}

// publishToStorage is publish for a revocation or rules, which two control disks cannot confirm. If one of
// those were wiped or rolled back while the other was down, it would let a thief in or miss a flood.
func (s *Server) publishToStorage(c *call) (api.Reach, error) {
	reach, err := s.publishToShards(c)
	if err == nil && reach.Unstored {
		return reach, unstored()
	}
	return reach, err
}

// publishToShards is publish, and also finds the shards that do not come to hold the revisions.
func (s *Server) publishToShards(c *call) (api.Reach, error) {
	state := s.Revisions.State()
	reach, err := s.publish(c)
	if err == nil {
		reach.Lacking = s.shardsLacking(c, state, reach.Unreached)
	}
	return reach, err
}

func unstored() error {
	p := problem(http.StatusServiceUnavailable, "the change is in force, but not yet confirmed: no storage node has taken it, so only the control center has it. "+
		"It goes on to storage by itself, and is safe to repeat")
	p.Type = api.UnstoredProblem
	return p
}

// awaitStorage reports whether storage comes to have a state's revisions.
// It waits a while for a second node, since the first may be lying.
func (s *Server) awaitStorage(c *call, state *revision.State) bool {
	began, prompt := time.Now(), min(confirmPatience, s.peers.Patience+3*s.Node.RoundTrip())
	crossing := min(s.Node.Crossing(state), longestCrossing)
	if crossing > 0 {
		c.keepWaiting()
	}
	s.until(c.Context(), prompt, func() bool {
		c.pulse.beat()
		kept, awaited := s.Node.Copies(state)
		return kept > 1 || awaited == 0
	})
	spread := func() bool { return s.Node.Spread(state) }
	// This process's own links may be broken, and the nodes up only through a peer.
	for !spread() && !s.revisionSync.StoredByAny(c.Context(), state) {
		c.pulse.beat()
		patience := confirmPatience + crossing
		if _, awaited := s.Node.Copies(state); awaited == 0 {
			patience = prompt
		}
		if time.Since(began) >= patience || c.Context().Err() != nil {
			return false
		}
		s.until(c.Context(), min(askPeersEvery+time.Since(began)/8, time.Second), spread)
	}
	return true
}

// saveRevisions waits until the revisions are on disk or have failed to get there. It reports false if it has given up on a disk that hangs.
func (s *Server) saveRevisions(ctx context.Context) (ended bool) {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience)
	defer cancel()
	select {
	case s.saving <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	done := make(chan struct{})
	go func() {
		s.Revisions.SaveAgain()
		<-s.saving
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

// checkHonoured comes after a change has been published, since the process that took the second copy may have told of its token's revocation.
func (s *Server) checkHonoured(c *call, a api.Action) error {
	if !s.Revisions.State().Honours(c.by, a.At) {
		return c.unauthorized()
	}
	return nil
}
