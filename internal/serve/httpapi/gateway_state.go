package httpapi

import (
	"fmt"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/release"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
	"example.com/levee/internal/shard/clock"
)

// clock returns what a status says of the gateway's clock.
func (p gatewayProcess) clock() api.ClockStatus {
	ahead := p.view.ClockAhead()
	verdict, way := clock.Fast, "ahead of"
	switch {
	case ahead == 0:
		return api.ClockStatus{State: clock.InStep.String()}
	case ahead < 0:
		verdict, way = clock.Slow, "behind"
	}
	return api.ClockStatus{State: verdict.String(), OffsetSeconds: ahead.Seconds(),
		Reason: fmt.Sprintf("the clock of %v is about %v %s the control processes'", p.addr(), ahead.Abs().Round(time.Second), way)}
}

func (p gatewayProcess) unready() error {
	switch {
	case !p.view.ReachesShard():
		return problem(http.StatusServiceUnavailable, "%v reaches no control process that is ready: ask another server", p.addr())
	case p.view.ClockAhead() != 0:
		return problem(http.StatusServiceUnavailable, "%s: ask another server", p.clock().Reason)
	}
	return nil
}

// gatewayStates returns the state of each gateway, as this one last saw it.
func (s *Server) gatewayStates() (all []api.Gateway) {
	for number, seen := range s.peers.GatewayStates.All() {
		g := api.Gateway{Gateway: number, URL: s.peers.AddressOf(peer.GatewayIndex(number)), State: seen.State, Reason: seen.Reason}
		if peer.GatewayIndex(number) == s.Index {
			g.State, g.Reason = api.ControlUp, ""
			if refusal := asProblem(s.unready()); refusal != nil {
				g.State, g.Reason = api.ControlNotReady, refusal.Detail
			}
		}
		all = append(all, g)
	}
	return all
}

func (p gatewayProcess) checkedWithin(time.Duration) (roster.Time, error) {
	return p.s.Now(), p.unready()
}

func (gatewayProcess) vitals() api.Vitals { return api.Vitals{Version: release.Version()} }

func (p gatewayProcess) describe(status *api.Status) {
	status.Control, status.Gateway, status.Clock = -1, new(p.addr().Index), p.clock()
}
