package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/revision"
)

const (
	// A process asks its shard's other replicas how they are once a second, and the rest more rarely.
	askReplicaEvery = time.Second
	askOtherEvery   = 3 * time.Second
)

// controlStates is the state of every control process, as this one last saw it.
type controlStates struct {
	mu     sync.Mutex
	states []api.Control
}

func newControlStates(controls int) *controlStates {
	w := new(controlStates)
	for i := range controls {
		w.states = append(w.states, api.Control{Control: i, State: api.ControlUnknown, Reason: "it has not been asked yet"})
	}
	return w
}

func (w *controlStates) all() []api.Control {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.states)
}

// ask finds out one process's state, and reports whether it answered at all.
func (w *controlStates) ask(ctx context.Context, c *client.Client, index int, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	state := api.Control{Control: index, State: api.ControlUp}
	_, err := c.Do(ctx, http.MethodGet, "/readyz", nil)
	if p := asProblem(err); p != nil {
		state.State, state.Reason = api.ControlNotReady, p.Detail
	} else if err != nil {
		state.State, state.Reason = api.ControlIsDown, "it does not answer"
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.states[index] = state
	return state.State != api.ControlIsDown
}

// watchControls keeps asking the other control processes, until ctx ends.
func (s *Server) watchControls(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, index := range s.peers.others() {
		watchers.Go(func() { s.watchControl(ctx, index) })
	}
	for shard := range s.Plan.Shards() {
		if shard != s.shard {
			watchers.Go(func() { s.followAlarms(ctx, shard) })
		}
	}
	watchers.Wait()
	s.peers.clients().close()
}

// watchControl has the node raise an alarm for a dead replica of its own shard.
// A later shard's are its business only once none is left to raise it, there or in between. Only a process's own answer ends its alarm.
func (s *Server) watchControl(ctx context.Context, index int) {
	shard, every := s.Plan.Serves(index), askOtherEvery
	if shard == s.shard {
		every = askReplicaEvery
	}
	var shared *revision.State
	for {
		answers := s.peers.check(ctx, index)
		if answers && shared != s.Node.Revisions.State() {
			shared, _ = s.revisionSync.with(ctx, index) // or at the next turn
		}
		switch {
		case ctx.Err() != nil:
			return
		case answers, shard == s.shard, s.allDownUpTo(shard):
			s.Node.SawControl(s.Now(), index, answers)
		}
		select {
		case <-ctx.Done():
		case <-time.After(every):
		}
	}
}

// allDownUpTo reports whether no process answers in the shards after this one's, round to another.
func (s *Server) allDownUpTo(shard int) bool {
	states := s.peers.states.all()
	for n := shard; n != s.shard; n = (n + s.Plan.Shards() - 1) % s.Plan.Shards() {
		if slices.ContainsFunc(s.Plan.ReplicasOf(n), func(c int) bool { return states[c].State != api.ControlIsDown }) {
			return false
		}
	}
	return true
}

// controlStates returns the state of every control process, this one included.
func (s *Server) controlStates() []api.Control {
	states := s.peers.states.all()
	states[s.Index] = api.Control{Control: s.Index, State: api.ControlUp}
	if p := asProblem(s.unready()); p != nil {
		states[s.Index].State, states[s.Index].Reason = api.ControlNotReady, p.Detail
	}
	for i, address := range s.peers.clients().config.Servers[:min(len(states), len(s.peers.clients().byIndex))] {
		states[i].URL = address
	}
	return slices.DeleteFunc(states, func(c api.Control) bool { return !s.Plan.HasControl(c.Control) })
}
