package httpapi

import (
	"context"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/roster"
)

// A proxy hides an answer that has the status 503. So a process gives that for a shard that it lacks only while a replica
// outdoes it: one that has just said, directly or by way of storage, that it is ready, and reaches every shard of the answer
// that this process does, and more. No two outdo each other, and a dead one says nothing, so some replica gives 200.

// outdoneIn returns the wanted shards that process self lacks and such a replica reaches.
// byStorage has the recent words of those that do not answer it.
func (w *controlStates) outdoneIn(plan *roster.Plan, self int, wanted func(shard int) bool, byStorage map[int]reach) []int {
	w.mu.Lock()
	defer w.mu.Unlock()
	own := plan.Serves(self)
	for _, replica := range plan.ReplicasOf(own) {
		said, spoke := byStorage[replica]
		if state := w.states[replica].State; state != api.ControlIsDown {
			said, spoke = w.reaches[replica], state == api.ControlUp
		}
		var gained []int
		for shard := range plan.Shards() {
			switch since, unreached := w.unreachedSince(plan.ProcessesOf(shard)); {
			case shard == own, !wanted(shard):
			case unreached && said.outlasts(shard, since):
				gained = append(gained, shard)
			case !unreached && said.lacks(shard):
				spoke = false
			}
		}
		if spoke && len(gained) > 0 {
			return gained
		}
	}
	return nil
}

func (s *Server) outdoneIn(wanted func(shard int) bool) []int {
	byStorage := map[int]reach{}
	for _, replica := range s.replicasToAskByStorage() {
		if says, age, lately := s.Node.ReplicaSays(s.Now(), replica); lately {
			byStorage[replica] = newReach(says, time.Now().Add(-age))
		}
	}
	return s.peers.states.outdoneIn(s.Plan, s.Index, wanted, byStorage)
}

// outdone reports whether an answer lacks parts that such a replica would give.
func (s *Server) outdone(a *api.Answer) bool {
	return s.lacksAny(a, s.outdoneIn(func(shard int) bool {
		return slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return s.Plan.ShardOf(p.Subregion) == shard })
	}))
}

// replicasToAskByStorage returns those that do not answer, but only while a shard is severed, since the backhaul is paid for.
func (s *Server) replicasToAskByStorage() []int {
	if len(s.severed()) == 0 {
		return nil
	}
	states := s.peers.states.all()
	return slices.DeleteFunc(slices.Clone(s.Plan.ReplicasOf(s.shard)), func(replica int) bool { return states[replica].State != api.ControlIsDown })
}

// runErrands keeps exchanging reaches by way of storage, until ctx ends.
func (s *Server) runErrands(ctx context.Context) {
	for s.Plan.Shards() > 1 {
		s.exchangeReaches()
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(askReplicaEvery):
		}
	}
}

func (s *Server) exchangeReaches() {
	var says *string
	if s.unready() == nil && !s.Node.Stranded() {
		says = new(s.peers.states.unreached(s.Plan))
	}
	s.Node.SayToReplicas(says)
	for _, replica := range s.replicasToAskByStorage() {
		s.Node.AskReplica(s.Now(), replica)
	}
}
