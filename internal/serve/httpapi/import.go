package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/storage/salvage"
)

// shardImport takes sifted segments. They are encoded, since that takes a twentieth of their size as JSON.
var shardImport = shardCall[[]byte, api.Imported]{"import", func(s *Server, _ *call, encoded []byte) (reply api.Imported, _ error) {
	var segments []*segment.Segment
	if err := codec.Decode(encoded, &segments); err != nil {
		return reply, badRequest(err)
	}
	for _, seg := range segments {
		if !s.Plan.Owned(s.Index).Contains(seg.Subregion) {
			return reply, problem(http.StatusServiceUnavailable, "control %d has yet to take up subregion %d", s.Index, seg.Subregion)
		}
		s.Node.Import(s.Now(), seg, &reply)
	}
	s.Wake()
	return reply, nil
}}

func (s *Server) importSalvage(c *call) error {
	var part api.Salvage
	if err := c.readJSON(salvage.MaxPart, &part); err != nil {
		return err
	}
	if err := s.authorize(c, s.peers.Others()); err != nil {
		return err
	}
	segments, reply, err := salvage.Sifter{Plan: s.Plan.InForce(), Authority: s.Authority, Revisions: s.Node.Revisions, Now: s.Now()}.Sift(part)
	if err != nil {
		return problem(http.StatusConflict, "%v", err)
	}
	byShard := make([][]*segment.Segment, s.Plan.Shards())
	for _, seg := range segments {
		byShard[s.Plan.ShardOf(seg.Subregion)] = append(byShard[s.Plan.ShardOf(seg.Subregion)], seg)
	}
	for shard, own := range byShard {
		if own == nil {
			continue
		}
		taken, err := shardImport.on(s, c, shard, s.peers.Patience+confirmPatience, codec.Encode(own))
		if err != nil {
			return err
		}
		reply.New, reply.Known = reply.New+taken.New, reply.Known+taken.Known
		reply.Left, reply.Pending = append(reply.Left, taken.Left...), append(reply.Pending, taken.Pending...)
	}
	if err := s.importPosts(c, part, &reply); err != nil {
		return err
	}
	reply.Pending = slices.Compact(slices.Sorted(slices.Values(reply.Pending)))
	return c.writeJSON(http.StatusOK, &reply)
}
