package httpapi

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"example.com/levee/internal/proto/revision"
)

// Each shard judges tokens and danger by its own revisions. So a lock-out or a set of rules is done only once every
// shard holds it: has it on enough disks to outlast the loss of any one. See journal/quorums.md.

// shardsLacking returns those that do not hold a state's revisions. It takes the processes that have not saved them.
func (s *Server) shardsLacking(c *call, state *revision.State, unreached []int) (lacking []int) {
	saved := append(without(s.peers.Others(), unreached), s.Index)
	held := make([]bool, s.Plan.Shards())
	var asking sync.WaitGroup
	for shard := range held {
		replicas := slices.DeleteFunc(slices.Clone(s.Plan.ProcessesOf(shard)), func(index int) bool { return !slices.Contains(saved, index) })
		if len(replicas) > 0 && s.savedByEveryPartner(replicas[0], saved) {
			held[shard] = true
			continue
		}
		asking.Go(func() {
			held[shard] = slices.ContainsFunc(replicas, func(index int) bool { return !s.sleeps(index) && s.storedAround(c, index, state) })
		})
	}
	asking.Wait()
	for shard := range held {
		if !held[shard] {
			lacking = append(lacking, shard)
		}
	}
	return lacking
}

// savedByEveryPartner is false for a process that has none. A standby counts even while it sleeps, since it may wake later.
func (s *Server) savedByEveryPartner(index int, saved []int) bool {
	partners := slices.DeleteFunc(s.Plan.ActiveControls(), func(other int) bool { return !s.Plan.ConfirmTogether(index, other) })
	return len(partners) > 0 && len(without(append(partners, s.Plan.ProcessesOf(s.Plan.Serves(index))...), saved)) == 0
}

// storedAround reports whether most of a process's storage nodes come to have a state's revisions.
func (s *Server) storedAround(c *call, index int, state *revision.State) (stored bool) {
	if index == s.Index {
		return s.awaitMostStorage(c.Context(), state)
	}
	ctx, cancel := context.WithTimeout(c.Context(), s.peers.Patience+confirmPatience)
	defer cancel()
	return s.peers.AskProcess(ctx, index, storedPath, state.IDs(), &stored) == nil && stored
}

const storedPath = shardPrefix + "stored"

// sayIfStored is the serving side of storedAround.
func (s *Server) sayIfStored(c *call) error {
	var ids []revision.ID
	if err := c.readJSON(maxRevisions, &ids); err != nil {
		return err
	}
	state := s.Node.Revisions.State()
	return c.writeJSON(http.StatusOK, !state.Lacks(ids) && s.awaitMostStorage(c.Context(), state))
}

// awaitMostStorage waits no longer than some node that is up lacks the revisions.
func (s *Server) awaitMostStorage(ctx context.Context, state *revision.State) bool {
	s.until(ctx, confirmPatience, func() bool {
		_, awaited := s.Node.Copies(state)
		return awaited == 0 || s.Node.OnMostStorage(state)
	})
	return s.Node.OnMostStorage(state)
}
