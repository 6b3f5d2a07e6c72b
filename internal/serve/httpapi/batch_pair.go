package httpapi

import (
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Most queries that leave a shard cross just one border. They need no request for the other shard's watermark:
// that shard is given this one's, and chooses the earlier. Both still probe at once, each after it has made its offer.

// pairOf finds two shards if the subregions are of this one and one other.
func (s *Server) pairOf(subregions []int) (own, other query.ShardSplit, found bool) {
	shards := query.Split(s.Plan, subregions)
	i := slices.IndexFunc(shards, func(sh query.ShardSplit) bool { return sh.Shard == s.shard })
	if len(shards) != 2 || i < 0 {
		return own, other, false
	}
	return shards[i], shards[1-i], true
}

// askPair dates the queries, and returns what acrossNoting would. If the other shard fails, they keep the watermarks that they came with.
func (s *Server) askPair(c *call, own, other query.ShardSplit, queries []batched, patience time.Duration, batchFor func([]int) batch) (replies []splitCall[packedAnswers], degraded []int) {
	mine := batchFor(own.Subregions)
	s.dateBatch(mine.Queries, shardWatermarks.across(s, c, own.Subregions, watermarkPatience, batchFor))
	theirs, watermarks := batchFor(other.Subregions), make([]roster.Time, len(queries))
	for i, q := range mine.Queries {
		theirs.Queries[i].Offer, theirs.Queries[i].Unchecked, watermarks[i] = q.Watermark, q.Unchecked, queries[i].Watermark
	}
	var asking sync.WaitGroup
	asking.Go(func() {
		replies, degraded = shardAnswers.acrossNoting(s, c, other.Subregions, patience, func([]int) batch { return theirs })
		if r := replies[0]; r.err == nil && len(r.out.Watermarks) == len(queries) {
			watermarks = r.out.Watermarks
		}
	})
	mine.dated = func() []roster.Time {
		asking.Wait()
		return watermarks
	}
	reply := splitCall[packedAnswers]{ShardSplit: own}
	reply.out, reply.err = shardAnswers.run(s, c, mine)
	for i, watermark := range mine.dated() {
		queries[i].Watermark, queries[i].Unchecked = watermark, mine.Queries[i].Unchecked
	}
	if own.Shard < other.Shard {
		return slices.Insert(replies, 0, reply), degraded
	}
	return append(replies, reply), degraded
}

// takeOffers dates those of a batch's queries that have an Offer, and returns the watermarks of all.
func (s *Server) takeOffers(c *call, queries []batched) (watermarks []roster.Time) {
	for i := range queries {
		q := &queries[i]
		if q.Offer != 0 && c.clockTrouble == nil {
			allowed, _ := shardWatermark.run(s, c, q.Query) // one that must be refused stays as it is
			q.Watermark = max(q.Watermark, min(q.Offer, allowed))
		}
		watermarks = append(watermarks, q.Watermark)
	}
	return watermarks
}
