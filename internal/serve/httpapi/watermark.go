package httpapi

import (
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
)

// offerWatermark is the question for the latest watermark that this shard allows.
func offerWatermark(s *Server, _ *call, body []byte) ([]byte, error) {
	var q query.Query
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	if err := s.checkOwned(&q); err != nil {
		return nil, err
	}
	return codec.Encode(s.Node.WatermarkFor(s.Now(), &q)), nil
}

// date gives a query the watermark that all its shards will use.
func (s *Server) date(c *call, q *query.Query) error {
	if s.ownsAll(q.Subregions) {
		s.dateOwn(q)
		return nil
	}
	return s.joiner(c, 0).Date(q)
}

// dateOwn is date for a query about this shard alone.
func (s *Server) dateOwn(q *query.Query) { q.Watermark = s.Node.WatermarkFor(s.Now(), q) }

// ownsAll reports whether the ascending subregions are all this shard's.
func (s *Server) ownsAll(subregions []int) bool {
	return s.Plan.ShardOf(subregions[0]) == s.shard && s.Plan.ShardOf(subregions[len(subregions)-1]) == s.shard
}
