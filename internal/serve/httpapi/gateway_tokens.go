package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"example.com/levee/internal/gateway"
	"example.com/levee/internal/proto/message"
)

// A gateway judges tokens by its own copy of the revisions. The process that makes a revision gives it to every gateway
// before it replies, and a gateway that it could not reach sees it in the next pulse of any process that has it.

// witnesses is how many control processes a gateway asks at once whether it has all the revisions.
const witnesses = 3

// checkAfterAbsence takes no token after a start or a pause, until a control process has brought the gateway up to date.
func (p gatewayProcess) checkAfterAbsence(c *call, _ route) error {
	s := p.s
	a, came := &s.absences, time.Now()
	if a.heard.Load() < s.absent() {
		a.asking.Lock()
		if absent := s.absent(); a.heard.Load() < absent && a.lastAsked.Before(came) {
			if s.vouched(context.WithoutCancel(c.Context())) {
				a.heard.Store(absent)
			}
			a.lastAsked = time.Now()
		}
		a.asking.Unlock()
	}
	if err := s.checkAgain(c); err != nil || a.heard.Load() >= s.absent() {
		return err
	}
	return problem(http.StatusServiceUnavailable, "%v has just started or was stalled, and has yet to hear whether the token has been revoked: ask another server", s.addr())
}

func (p gatewayProcess) knowsTokens() bool {
	return p.s.absences.heard.Load() >= p.s.absent() && p.view.ReachesShard()
}

// vouchers returns the fittest few.
func (p gatewayProcess) vouchers() []int {
	states := slices.DeleteFunc(p.s.fan.Reach().States, func(state gateway.State) bool { return !state.Heard || state.Rank >= message.Asleep })
	slices.SortStableFunc(states, func(a, b gateway.State) int { return cmp.Compare(a.Rank, b.Rank) })
	var fittest []int
	for _, state := range states[:min(witnesses, len(states))] {
		fittest = append(fittest, state.Control)
	}
	return fittest
}

// A process whose pass is from before a rekey is refused, and a gateway has no other link by which to hear of the rekey.
// So such a pass is still good for one thing: to be told the rekeys and moves.

// tellReissues serves a gateway whose own keys are still good.
func (s *Server) tellReissues(c *call) error {
	state := s.Revisions.State()
	permit, genuine := s.peerTokens.open(tokenOf(c.Request))
	if !genuine || permit.Who.Role != message.Gateway || permit.Generation < state.Generation(permit.Who.Process()) {
		return c.unauthorized()
	}
	return c.writeJSON(http.StatusOK, state.Reissues())
}
