package httpapi

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

// These are a control process's side of a change of the plan: see revision.Claim.

// leastNotice is how long before its first period growth must be taken, so that every process hears of it in time.
const leastNotice = 20 * time.Second

// readFromRoot refuses every other caller. An operator's token cannot change the plan.
func (c *call) readFromRoot(v any) error {
	if !c.root {
		return problem(http.StatusForbidden, "this is for 'levee grow' and 'levee settings set', with the root key in operator.json")
	}
	if c.outdated {
		return problem(http.StatusForbidden, "a control process has been rekeyed since this pass was made: give the command again")
	}
	return c.readJSON(maxRevisions, v)
}

// vote takes the root's revisions, and only then says what it knows. So an amendment
// is either in the reply, or will be refused for the claim that is among them.
func (s *Server) vote(c *call) error {
	var canvass revision.Canvass
	if err := c.readFromRoot(&canvass); err != nil {
		return err
	}
	if err := s.revisionSync.Add(canvass.Revisions); err != nil {
		return badRequest(err)
	}
	vote := revision.Vote{Control: s.Index, Life: s.life, Storage: s.Node.LevelStorage(revision.IDsOf(canvass.Revisions)), Unshared: s.Node.Unshared(s.Now())}
	state, err := s.savedState(c.Context())
	if err != nil {
		return err
	}
	vote.Kept = s.keeper.Digests()
	vote.Revisions, _ = state.Beyond(canvass.Have, math.MaxInt)
	return c.writeJSON(http.StatusOK, &vote)
}

func (s *Server) savedState(ctx context.Context) (*revision.State, error) {
	book := s.Node.Revisions
	state := book.State()
	if s.saveRevisions(ctx); !book.Saved(state) {
		return nil, problem(http.StatusServiceUnavailable, "control %d cannot write the revisions to its disk, which may be full or stalled", s.Index)
	}
	return state, nil
}

// takeProposal decides an amendment. The process may reopen under it before it has replied.
func (s *Server) takeProposal(c *call) error {
	var proposal revision.Proposal
	if err := c.readFromRoot(&proposal); err != nil {
		return err
	}
	if proposal.Life != s.life {
		return problem(http.StatusConflict, "control %d has restarted meanwhile", s.Index)
	}
	if _, err := s.checkedNow(); err != nil {
		return problem(http.StatusConflict, "%v", err)
	}
	err := s.Node.Revisions.AddInTurn(proposal.Amendment, s.checkNotice)
	ended := s.saveRevisions(c.Context())
	s.Wake()
	if errors.Is(err, revision.ErrSignature) {
		return badRequest(err)
	} else if err != nil {
		return problem(http.StatusConflict, "%v", err)
	}
	if !ended {
		return problem(http.StatusServiceUnavailable, "control %d has taken the change, but its disk is not taking writes", s.Index)
	}
	return c.writeJSON(http.StatusOK, &api.Reach{})
}

// checkNotice refuses growth that was held up on its way, since it would owe slots in windows that have been answered.
func (s *Server) checkNotice(a roster.Amendment) error {
	if a.Growth != nil && s.Plan.PeriodStart(a.Growth.From).Sub(s.Now()) < leastNotice {
		return errors.New("the growth was held up until too near its first period")
	}
	return nil
}

// watchClaims ends the claims of growth that broke off, until ctx ends.
func (s *Server) watchClaims(ctx context.Context) {
	for {
		s.lapseClaim(ctx)
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(peer.AskReplicaEvery):
		}
	}
}

// lapseClaim asks every control process once none can take the growth any more, with room for their clocks to differ.
// If none has taken it, it says so in a revision, so that they need not all be asked again after a restart.
func (s *Server) lapseClaim(ctx context.Context) {
	book := s.Node.Revisions
	claim, from := book.State().Undecided()
	if from == 0 || len(book.State().Amendments) != s.Plan.InForce().Edition() {
		return
	}
	if now, err := s.checkedNow(); err != nil || s.Plan.PeriodStart(from).Sub(now) > leastNotice/2 || len(s.revisionSync.WithAll(ctx)) > 0 {
		return
	}
	if !s.saveRevisions(ctx) { // it waits for an amendment that this process is taking
		return
	}
	if still, _ := book.State().Undecided(); still == claim {
		if err := s.Node.Revise(nil, revision.Change{Lapse: &claim}); err != nil {
			s.Log.Error("cannot end the claim of a growth that broke off", "error", err)
		}
		s.Wake()
	}
}
