package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/shard/clock"
)

// clockAtGateway returns what a status says of the gateway's clock.
func (s *Server) clockAtGateway() api.ClockStatus {
	ahead := s.view.ClockAhead()
	verdict, way := clock.Fast, "ahead of"
	switch {
	case ahead == 0:
		return api.ClockStatus{State: clock.InStep.String()}
	case ahead < 0:
		verdict, way = clock.Slow, "behind"
	}
	return api.ClockStatus{State: verdict.String(), OffsetSeconds: ahead.Seconds(),
		Reason: fmt.Sprintf("the clock of %v is about %v %s the control processes'", s.addr(), ahead.Abs().Round(time.Second), way)}
}

// unreadyGateway is unready for a gateway.
func (s *Server) unreadyGateway() error {
	switch {
	case !s.view.ReachesShard():
		return problem(http.StatusServiceUnavailable, "%v reaches no control process that is ready: ask another server", s.addr())
	case s.view.ClockAhead() != 0:
		return problem(http.StatusServiceUnavailable, "%s: ask another server", s.clockAtGateway().Reason)
	}
	return nil
}

// gatewayStates returns the state of each gateway, as this one last saw it.
func (s *Server) gatewayStates() (all []api.Gateway) {
	for number, seen := range s.peers.GatewayStates.All() {
		g := api.Gateway{Gateway: number, URL: s.peers.AddressOf(peer.GatewayIndex(number)), State: seen.State, Reason: seen.Reason}
		if peer.GatewayIndex(number) == s.Index {
			g.State, g.Reason = api.ControlUp, ""
			if refusal := asProblem(s.unreadyGateway()); refusal != nil {
				g.State, g.Reason = api.ControlNotReady, refusal.Detail
			}
		}
		all = append(all, g)
	}
	return all
}

// watchNetwork runs the loops that only a gateway has, until ctx ends.
func (s *Server) watchNetwork(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { s.followOpenAlarms(ctx) })
	s.view.Run(ctx)
}
