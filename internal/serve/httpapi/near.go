package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/serve/admit"
)

// A list or an action asks only the shards that it names, and those beside them, so that a fault far away
// neither slows nor blocks it. What lies further off is shown as the mirrors last heard it. See journal/quorums.md.

// farPatience is how long a list waits for the far parts of an alarm that it shows.
const farPatience = 100 * time.Millisecond

// shardsWithin returns, in order, the shards that own one of some subregions, or one that is at most margin away.
func (s *Server) shardsWithin(margin int, subregions []int) (shards []int) {
	wanted, last := make([]bool, s.Plan.Shards()), s.Plan.Subregions()-1
	for _, n := range subregions {
		if n < 0 || n > last {
			continue
		}
		for shard := s.Plan.ShardOf(max(0, n-margin)); shard <= s.Plan.ShardOf(min(last, n+margin)); shard++ {
			wanted[shard] = true
		}
	}
	for shard := range wanted {
		if wanted[shard] {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (s *Server) allShards() []int { return api.Span(0, s.Plan.Shards()-1) }

// subregionsOf returns those that some shards own.
func (s *Server) subregionsOf(shards ...int) (subregions []int) {
	for _, shard := range shards {
		subregions = slices.AppendSeq(subregions, s.Plan.Owned(s.Plan.ReplicasOf(shard)[0]).All)
	}
	return subregions
}

// collectAround brings the alarms of some subregions up to date. It returns the subregions that it asked about and may lack records of.
func (s *Server) collectAround(c *call, subregions []int) (unreachable []int) {
	asked := s.shardsWithin(alarm.Reach, subregions)
	unreachable = s.collectFrom(c.Context(), c.client, asked, 0)
	brief, cancel := context.WithTimeout(c.Context(), s.lists.farPatience)
	defer cancel()
	for len(asked) < s.Plan.Shards() && brief.Err() == nil {
		further := without(s.shardsOfOpenAlarms(subregions), asked)
		if len(further) == 0 {
			break
		}
		s.glanceAt(brief, c.client, further)
		asked = append(asked, further...)
	}
	return unreachable
}

// shardsOfOpenAlarms returns the shards into which the open alarms of some subregions reach, or may have spread.
func (s *Server) shardsOfOpenAlarms(subregions []int) []int {
	var reached []int
	for _, l := range s.alarmIndex().Open() {
		if recorded := recordedIn(l.Incident); len(among(recorded, subregions)) > 0 {
			reached = append(reached, recorded...)
		}
	}
	return s.shardsWithin(alarm.Reach, reached)
}

// recordedIn returns the subregion of each of an incident's episodes.
func recordedIn(incident alarm.Incident) []int {
	subregions := make([]int, len(incident))
	for i := range incident {
		subregions[i] = incident[i].Subregion
	}
	return subregions
}

// glanceAt reads the news of those of some shards that give it before ctx ends.
func (s *Server) glanceAt(ctx context.Context, who admit.Client, shards []int) {
	var asking sync.WaitGroup
	for _, shard := range without(shards, []int{s.shard}) {
		asking.Go(func() {
			// The mirror stands if the shard does not answer.
			_, _ = together(ctx, s, &s.lists.glances, who, s.subregionsOf(shard), func(c *call) error {
				_, err := s.readShard(c.Context(), shardNews, c.client, shard)
				return err
			})
		})
	}
	asking.Wait()
}

// collectAlarm brings one alarm up to date, as far as it reaches, and returns its episodes. Its caller may have
// seen it in some subregions that this process does not yet know it in. unreachable is as for collectAround.
func (s *Server) collectAlarm(c *call, id string, seenIn []int) (members alarm.Incident, unreachable []int) {
	named := slices.Clone(seenIn)
	if subregion, ok := api.SubregionOfAlarm(id); ok {
		named = append(named, subregion)
	}
	for asked := []int{}; ; {
		members = s.alarmIndex().Named(id)
		further := without(s.shardsWithin(alarm.Reach, append(recordedIn(members), named...)), asked)
		if len(further) == 0 {
			slices.Sort(unreachable)
			return members, unreachable
		}
		unreachable = append(unreachable, s.collectFrom(c.Context(), c.client, further, 0)...)
		asked = append(asked, further...)
	}
}

// without returns those of some numbers that are not among others.
func without(some, others []int) []int {
	return slices.DeleteFunc(slices.Clone(some), func(n int) bool { return slices.Contains(others, n) })
}
