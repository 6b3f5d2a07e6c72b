package httpapi

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/office"
)

// authorize comes before every change. It learns what some other processes know, so that the
// token is judged by that, and a revision is numbered after theirs. If none of them answers, it asks over its links.
// A process that reaches no other cannot know that a token is good, and could not put the change on a second disk.
func (s *Server) authorize(c *call, others []int) error {
	ended := s.revisionSync.WithEach(c.Context(), s.peers.States.NotDown(others))
	heard := slices.ContainsFunc(slices.Collect(maps.Values(ended)), toldRevisions)
	if !heard {
		answered := s.Node.Poll(s.Now())
		heard = s.until(c.Context(), s.peers.Patience+3*s.Node.RoundTrip(), func() bool { return answered(s.Now()) })
	}
	if err := s.checkAgain(c); err != nil || heard {
		return err
	}
	return problem(http.StatusServiceUnavailable, "control %d reaches no other process, so it cannot tell whether the token has been revoked: nothing was done, so ask another", s.Index)
}

// refuseEnded is for an action that another shard's process may have passed on, having missed the end of its token.
func (s *Server) refuseEnded(c *call, by *revision.Bearer) error {
	if by != nil && s.Node.Revisions.State().HasEnded(*by) {
		return c.unauthorized()
	}
	return nil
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
		undone := sameRules(o, a) || o.Subject == a.Subject && o.What != a.What
		return undone && a.At.UTC().Sub(o.At.UTC()) <= 2*clock.Tolerance && !slices.Contains(c.revisedBefore.Actions, o)
	})
}
