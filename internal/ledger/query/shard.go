package query

import (
	"fmt"
	"slices"
	"strings"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// ShardSplit is the subregions of a request that one shard owns.
type ShardSplit struct {
	Shard      int
	Subregions []int
}

// Split divides ascending subregions among their shards, in order.
func Split(plan *roster.Plan, subregions []int) (shares []ShardSplit) {
	for len(subregions) > 0 {
		shard := plan.ShardOf(subregions[0])
		n, _ := slices.BinarySearch(subregions, (shard+1)*plan.ShardSize)
		shares, subregions = append(shares, ShardSplit{shard, subregions[:n]}), subregions[n:]
	}
	return shares
}

// Merge appends the shard's reply to the whole answer. A nil reply, or one that
// is not about exactly the share's subregions, makes those unavailable and costs
// no others. detail then says more about why, if anything is known.
func (s ShardSplit) Merge(whole, reply *api.Answer, detail string) {
	if reply != nil && s.Matches(reply) {
		Append(whole, reply)
		return
	}
	whole.Label = api.Unavailable
	for _, n := range s.Subregions {
		whole.Subregions = append(whole.Subregions, api.Part{Subregion: n, Label: api.Unavailable, Reason: s.unanswered(detail)})
	}
}

// Matches reports whether a reply is about exactly the share's subregions.
func (s ShardSplit) Matches(reply *api.Answer) bool {
	return slices.EqualFunc(reply.Subregions, s.Subregions, func(p api.Part, n int) bool { return p.Subregion == n })
}

const noShard = "no control process of shard "

// Unanswered reports whether a part is that of a shard which did not answer.
func Unanswered(p api.Part) bool { return strings.HasPrefix(p.Reason, noShard) }

func (s ShardSplit) unanswered(detail string) string {
	reason := fmt.Sprintf(noShard+"%d answered", s.Shard)
	if detail != "" {
		reason += ": " + detail
	}
	return reason
}
