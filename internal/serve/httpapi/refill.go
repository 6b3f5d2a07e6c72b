package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// A process that has lost its disk may have confirmed a revocation with a partner, while storage was out. Until every
// partner has given it its revisions, it cannot know which named tokens are good. The built-in ones go on, so that a flood
// can still be seen: their ends are confirmed only once storage has them.

// refill is what the process knows about that.
type refill struct {
	// over saves taking the node's lock for every request.
	over atomic.Bool
	// granted has the ids of the grants that this start has made. An end of one has reached this disk, or was confirmed without it.
	granted sync.Map
}

// unheardSinceLoss returns the control processes that may have a revision which this one has confirmed and lost.
func (s *Server) unheardSinceLoss() []int {
	if s.refill.over.Load() || !s.Node.Refilling() {
		s.refill.over.Store(true)
		return nil
	}
	return s.peers.States.Unexchanged(s.peers.Partners())
}

// exchangeWith runs an exchange of revisions, and counts it towards the refill. It returns what the other now has, or nil.
func (s *Server) exchangeWith(ctx context.Context, index int) *revision.State {
	shared, err := s.revisionSync.With(ctx, index)
	if refusal := asProblem(err); err == nil || refusal != nil && refusal.Status == http.StatusUnauthorized {
		s.webhook.NoteRefused(err != nil)
	}
	if shared != nil && s.peers.States.NoteExchange(index, s.peers.Partners()) {
		s.Node.ExchangedWithPartners()
	}
	return shared
}

// checkAfterLoss refuses a named token that may have been revoked. It first asks those that are not known to be down.
func (s *Server) checkAfterLoss(c *call) error {
	if c.name == "" || len(s.unheardSinceLoss()) == 0 {
		return nil
	}
	if _, own := s.refill.granted.Load(s.Node.Revisions.State().Tokens[revision.HashOf(tokenOf(c.Request))].Bearer.Grant); own {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.Plan.Deadline)
	defer cancel()
	var asking sync.WaitGroup
	for _, index := range s.peers.States.NotDown(s.unheardSinceLoss()) {
		asking.Go(func() { s.exchangeWith(ctx, index) })
	}
	asking.Wait()
	unheard := s.unheardSinceLoss()
	if err := s.checkAgain(c); err != nil || len(unheard) == 0 {
		return err
	}
	return problem(http.StatusServiceUnavailable, "control %d has a new disk, and control %v may know that the token has been revoked: "+
		"ask another, or use a built-in token from cluster.json until that one is back or replaced", s.Index, api.Subregions(unheard))
}
