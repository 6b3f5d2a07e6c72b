package httpapi

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/instrument"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/posts"
)

// A shard waits holdersPatience for the holders of imported posts, and looks at them every holdersPause.
const holdersPatience, holdersPause = 5 * time.Second, 10 * time.Millisecond

// shardImportPosts takes sifted readings of instruments. It waits for the holders itself, since other posts
// may keep them a step behind the log for good, and the next try could not tell which posts to wait for.
var shardImportPosts = shardCall[[]postedLog, api.Imported]{"import-posts", func(s *Server, c *call, logs []postedLog) (reply api.Imported, _ error) {
	awaited := map[int]signedlog.Vector{}
	for _, log := range logs {
		if err := cmp.Or(s.refuseUnplanned([]int{log.Subregion}), s.owns(log.Subregion)); err != nil {
			return reply, err
		}
		for _, runs := range log.Batches {
			awaited[log.Subregion] = s.Node.ImportPosts(s.Now(), log.Subregion, runs, &reply)
		}
		s.Wake()
	}
	for giveUp := time.After(holdersPatience); len(awaited) > 0; {
		select {
		case <-time.After(holdersPause):
			maps.DeleteFunc(awaited, func(subregion int, tips signedlog.Vector) bool {
				return s.Node.HoldersHavePosts(s.Now(), subregion, tips)
			})
		case <-giveUp:
			reply.Pending = slices.Collect(maps.Keys(awaited))
			return reply, nil
		case <-c.Context().Done():
			return reply, c.Context().Err()
		}
	}
	return reply, nil
}}

// importPosts takes the instruments' readings in a part that is known to be no copy's, and adds the outcome to a reply.
func (s *Server) importPosts(c *call, part api.Salvage, reply *api.Imported) error {
	if len(part.Posts) == 0 {
		return nil
	}
	taken := posts.Sifter{Plan: s.Plan.InForce(), Public: &keys.Public{Authority: s.Authority.Key(), Former: s.Authority.Former}, Now: s.Now().Stamp(),
		Own: s.instruments(), Lost: new(instrument.Shelf).Of(s.Node.Revisions.Signers.StateOf(part.Revisions))}.Sift(part.Posts, reply)
	for _, share := range query.Split(s.Plan, slices.Sorted(maps.Keys(taken))) {
		var logs []postedLog
		for _, subregion := range share.Subregions {
			logs = append(logs, postedLog{subregion, taken[subregion].Cut(posts.MostInBatch)})
		}
		outcome, err := shardImportPosts.on(s, c, share.Shard, s.peers.Patience+confirmPatience+holdersPatience, logs)
		if err != nil {
			return err
		}
		reply.Posts.New, reply.Posts.Known = reply.Posts.New+outcome.Posts.New, reply.Posts.Known+outcome.Posts.Known
		reply.Pending = append(reply.Pending, outcome.Pending...)
	}
	return nil
}
