package httpapi

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// watermarkPatience is how long a query waits to hear how far another shard's
// slots are accounted for. That takes no storage node, so a shard that is well says at once.
const watermarkPatience = 50 * time.Millisecond

var shardWatermark = shardCall[query.Query, roster.Time]{"watermark", func(s *Server, _ *call, q query.Query) (roster.Time, error) {
	if err := s.checkOwned(&q); err != nil {
		return 0, err
	}
	return s.Node.WatermarkFor(s.Now(), &q), nil
}}

// date gives a query the watermark that all its shards will use. If this process could not check its
// clock, the query also carries that clock's reading, for the other shards to check.
func (s *Server) date(c *call, q *query.Query) {
	q.Watermark = s.watermarkFor(c, q)
	q.Unchecked = s.Node.Unchecked(s.Now())
}

// dateBatch is date for some queries whose shards have made their offers.
func (s *Server) dateBatch(queries []batched, offers []splitCall[[]roster.Time]) {
	now := s.Now()
	unchecked := s.Node.Unchecked(now)
	silent := slices.ContainsFunc(offers, func(sh splitCall[[]roster.Time]) bool { return sh.err != nil || len(sh.out) != len(queries) })
	for i := range queries {
		q := &queries[i]
		if q.Unchecked = unchecked; silent {
			continue
		}
		q.Watermark = query.Instant(now.Stamp())
		for _, sh := range offers {
			q.Watermark = min(q.Watermark, sh.out[i])
		}
	}
}

// partOf returns what one shard is asked of a query, at the moment when it is sent.
func (s *Server) partOf(q query.Query, subregions []int) query.Query {
	q.Held = q.Held.Within(subregions[0], subregions[len(subregions)-1])
	if q.Subregions, q.Sliding = subregions, false; !s.ownsAll(subregions) {
		q.Sent = s.Now()
	}
	return q
}

// watermarkFor returns the earliest of the watermarks that the query's shards offer. If any shard does
// not answer in time, the query keeps the watermark that it came with.
func (s *Server) watermarkFor(c *call, q *query.Query) roster.Time {
	if s.ownsAll(q.Subregions) {
		return s.Node.WatermarkFor(s.Now(), q)
	}
	watermark := query.Instant(s.Now().Stamp()) // another shard's clock may be a little ahead
	for _, sh := range shardWatermark.across(s, c, q.Subregions, watermarkPatience, func(subregions []int) query.Query {
		part := *q
		part.Subregions, part.Held = subregions, nil
		return part
	}) {
		if sh.err != nil {
			return q.Watermark
		}
		watermark = min(watermark, sh.out)
	}
	return watermark
}

// hasty is query.Hasty, for a query that came with the earliest watermark.
func (s *Server) hasty(a *api.Answer, earliest roster.Time) bool {
	return query.Hasty(a, max(earliest, s.Node.Watermark(s.Now())))
}

// ownsAll reports whether the ascending subregions are all this shard's.
func (s *Server) ownsAll(subregions []int) bool {
	return s.Plan.ShardOf(subregions[0]) == s.shard && s.Plan.ShardOf(subregions[len(subregions)-1]) == s.shard
}
