package httpapi

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/node/control/office"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/revision"
)

// authorize comes before every change. It learns what other processes know, so that the
// token is judged by that, and a revision is numbered after theirs. A process that reaches
// no other cannot know that a token is good, and could not put the change on a second disk.
func (s *Server) authorize(c *call) error {
	controls := s.peers.states.all()
	ended := s.revisionSync.withEach(c.Context(), func(index int) bool { return controls[index].State != api.ControlIsDown })
	heard := slices.ContainsFunc(slices.Collect(maps.Values(ended)), func(err error) bool { return err == nil || errors.Is(err, errUnsaved) })
	if !heard {
		answered := s.Node.Poll(s.Now())
		heard = c.await(s.peers.patience+3*s.Node.RoundTrip(), func() bool { return answered(s.Now()) })
	}
	if err := s.checkAgain(c); err != nil || heard {
		return err
	}
	return problem(http.StatusServiceUnavailable, "control %d reaches no other process, so it cannot tell whether the token has been revoked: nothing was done, so ask another", s.Index)
}

// await polls done until it is true. It reports false if patience runs out or the caller hangs up
// first.
func (c *call) await(patience time.Duration, done func() bool) bool {
	return await(c.Context(), patience, done)
}

func await(ctx context.Context, patience time.Duration, done func() bool) bool {
	for began := time.Now(); !done(); {
		waited := time.Since(began)
		if waited > patience || ctx.Err() != nil {
			return false
		}
		time.Sleep(min(250*time.Microsecond+waited/2, 5*time.Millisecond))
	}
	return true
}

// commit makes a change in the control center's name, unless the caller's token has been revoked. It
// stamps the action with the present time. If this process has missed a revocation, the others compare
// the two times to decide whether the change counts.
func (s *Server) commit(c *call, a *api.Action, change revision.Change) error {
	now, err := s.checkedNow()
	if err != nil {
		return err
	}
	if now.Sub(query.Instant(a.At)) > office.PromptWithin && s.overtaken(c, *a) {
		return problem(http.StatusConflict, "another change of %s came while this one waited, so this one is dropped", a.Subject)
	}
	a.At, change.By = now.Stamp(), c.by
	err = s.Node.Revise(a, change)
	if errors.Is(err, revision.ErrEnded) {
		return c.unauthorized()
	} else if err == nil {
		s.logAction(c, *a)
	}
	return err
}

// overtaken reports whether a change would undo one that has come since it was asked for. Its own caller may
// have given up on this process, and gone on at another.
func (s *Server) overtaken(c *call, a api.Action) bool {
	return slices.ContainsFunc(s.Node.Revisions.State().Actions, func(o api.Action) bool {
		undone := o.What == api.VerbRules && a.What == api.VerbRules || o.Subject == a.Subject && o.What != a.What
		return undone && a.At.UTC().Sub(o.At.UTC()) <= 2*clock.Tolerance && !slices.Contains(c.revisedBefore.Actions, o)
	})
}

// publish spreads the revisions that this process has, and waits until they are on its disk and in storage.
// Another control process's disk will do only while storage is out, since both may be in one room.
func (s *Server) publish(c *call) (api.Reach, error) {
	book := s.Node.Revisions
	state := book.State()
	s.Wake()
	reach := api.Reach{Unreached: s.revisionSync.withAll(c.Context())}
	if book.SaveAgain(); !book.Saved(state) {
		return reach, problem(http.StatusServiceUnavailable,
			"control %d cannot write the change to its disk, which may be full; it is in force for now, but a restart may lose it, so repeat it", s.Index)
	}
	byPeer := slices.ContainsFunc(s.peers.others(), func(i int) bool { return !slices.Contains(reach.Unreached, i) && !s.Node.LeavesWith(i) })
	switch {
	case s.awaitStorage(c, state, byPeer):
		s.Node.ConfirmRevisions(state)
		return reach, nil
	case byPeer:
		return reach, problem(http.StatusServiceUnavailable,
			"storage nodes are up, but none has confirmed the change, so only the control center has it; it is in force, and is safe to repeat")
	}
	return reach, problem(http.StatusServiceUnavailable,
		"no other process has confirmed the change, so it is on one disk only; it may still take effect, and is safe to repeat")
}

// awaitStorage reports whether storage comes to have a state's revisions, or is out while a peer has them.
// It waits a while for a second node, since the first may be lying.
func (s *Server) awaitStorage(c *call, state *revision.State, byPeer bool) bool {
	prompt := min(confirmPatience, s.peers.patience+3*s.Node.RoundTrip())
	if c.await(prompt, func() bool {
		kept, awaited := s.Node.Copies(state)
		return kept > 1 || awaited == 0 && (kept > 0 || byPeer)
	}) {
		return true
	}
	// This process's own links may be broken, and the nodes up only through a peer.
	stored := func() bool { return s.Node.Spread(state) || byPeer && s.Node.Isolated() }
	return stored() || s.revisionSync.storedByAny(c.Context(), state) || c.await(confirmPatience-prompt, stored)
}

// confirmRevision publishes what the caller has committed. It then checks the token again, since the
// process that took the second copy may have told of its revocation.
func (s *Server) confirmRevision(c *call, a api.Action) (api.Reach, error) {
	reach, err := s.publish(c)
	if !s.Node.Revisions.State().Honours(c.by, a.At) {
		return reach, c.unauthorized()
	}
	return reach, err
}
