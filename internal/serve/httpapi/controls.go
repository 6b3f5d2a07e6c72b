package httpapi

import (
	"context"
	"fmt"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// controlStates returns the state of this control process, and of those that it always watches.
func (s *Server) controlStates() []api.Control {
	states := s.peers.States.Of(s.peers.AlwaysWatched)
	for i := range states {
		c := &states[i]
		if c.Control == s.Index {
			*c = s.ownState()
		}
		c.Shard, c.URL = s.Plan.Serves(c.Control), s.peers.AddressOf(c.Control)
		if refusal := s.own.refusedAs(message.ControlAddr(c.Control)); refusal != "" {
			c.State, c.Reason = api.ControlIsDown, refusal
		}
	}
	return states
}

func (s *Server) ownState() api.Control {
	own := api.Control{Control: s.Index, State: api.ControlUp, Troubles: s.own.vitals().Troubles}
	if p := asProblem(s.unready()); p != nil {
		own.State, own.Reason = api.ControlNotReady, p.Detail
	} else if severed := s.severed(); len(severed) > 0 && s.fan.Reach().TwinGivesMore(s.Index, s.shard, api.Span(0, s.Plan.Shards()-1), false) { // the last that runs is up
		own.State, own.Reason = api.ControlNotReady, fmt.Sprintf("control %d cannot reach shard %d", s.Index, severed[0])
	}
	return own
}

// watchControls keeps up with the control processes nearby, their records and their open alarms, until ctx ends.
func (s *Server) watchControls(ctx context.Context) {
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchers.Go(func() { s.followRecords(ctx) })
	watchers.Go(func() { s.followOpenAlarms(ctx) })
	s.watch.Run(ctx)
}
