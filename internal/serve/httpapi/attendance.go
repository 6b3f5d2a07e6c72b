package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/serve/handover"
)

// attend keeps the record of when this process could show the levee, until ctx ends.
func (s *Server) attend(ctx context.Context) {
	for record := s.Node.Attendance(); ; {
		record.Note(s.Now())
		s.Wake()
		select {
		case <-ctx.Done():
			return
		case <-bell.Next(time.Second):
		}
	}
}

var shardAttended = shardCall[struct{}, []api.Interval]{"attended", func(s *Server, _ *call, _ struct{}) ([]api.Interval, error) {
	return s.Node.Attended(), nil
}}

// watchesOver asks every replica of the subregions' shards when it was there.
func (s *Server) watchesOver(c *call, subregions []int) []handover.Watch {
	ctx, cancel := context.WithTimeout(c.Context(), s.peers.Patience)
	defer cancel()
	var asking sync.WaitGroup
	var watches []handover.Watch
	others, states := s.peers.Others(), s.peers.States.All()
	for _, sh := range query.Split(s.Plan, subregions) {
		replicas, former := s.onDuty(sh.Shard)
		w := handover.Watch{Subregions: sh.Subregions, Replicas: make([]handover.Attendance, len(replicas)), Removed: former}
		for i, index := range replicas {
			r := &w.Replicas[i]
			switch r.Control = index; {
			case index == s.Index:
				r.Spells, r.Answered = s.Node.Attended(), true
			case slices.Contains(others, index) && states[index].State != api.ControlIsDown:
				asking.Go(func() {
					r.Answered = s.peers.AskProcess(ctx, index, shardAttended.path(c.client), struct{}{}, &r.Spells) == nil
				})
			}
		}
		watches = append(watches, w)
	}
	asking.Wait()
	return watches
}
