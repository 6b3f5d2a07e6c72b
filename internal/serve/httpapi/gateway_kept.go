package httpapi

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
)

// A kept answer's id does not say where it lies. A control process that lacks one asks every other, and national
// consoles ask about those of all districts. So a gateway finds the shards that log them, over the links that it has anyway.

// shardKept describes the answers of those ids whose actions the shard logs.
var shardKept = shardCall[[]string, []api.Kept]{"logged-kept", func(s *Server, c *call, ids []string) ([]api.Kept, error) {
	ids = slices.DeleteFunc(ids, func(id string) bool {
		at, err := kept.TimeOf(id)
		return err != nil || s.operatorLog().ShardsKeeping(at, id) == nil
	})
	if len(ids) == 0 {
		return nil, nil
	}
	described, sure := s.describeKept(c, ids)
	if !sure {
		c.markDoubtful(api.MayLackRecords)
	}
	return described, nil
}}

// keptAt is a kept answer, and a shard that logs its action.
type keptAt struct {
	api.Kept
	shard   int
	doubted bool
}

// findKept asks every shard, unless the gateway has no room for that.
func (s *Server) findKept(c *call, ids []string) map[string]keptAt {
	found := map[string]keptAt{}
	c.client = c.clientOf(c.route.path)
	seat, err := s.gate.Enter(c.client)
	if err != nil {
		return nil
	}
	defer seat.Leave()
	for _, sh := range shardKept.across(s, c, api.Span(0, s.Plan.Subregions()-1), s.peers.Patience, func([]int) []string { return ids }) {
		for _, k := range sh.out {
			if earlier, seen := found[k.ID]; !seen || kept.Better(k, earlier.Kept) {
				found[k.ID] = keptAt{k, sh.Shard, sh.doubted}
			}
		}
	}
	return found
}

// keptListAtGateway leaves the search to a control process only if no shard logs one of the ids.
func (s *Server) keptListAtGateway(c *call) error {
	ids, err := c.keptIDs()
	if err != nil {
		return err
	}
	found, list := s.findKept(c, ids), api.KeptList{}
	if slices.ContainsFunc(ids, func(id string) bool { return found[id].ID == "" }) {
		return s.passToShard(c)
	}
	for _, id := range ids {
		if list.Kept = append(list.Kept, found[id].Kept); found[id].doubted {
			c.markDoubtful(api.MayLackRecords)
		}
	}
	return c.writeJSON(http.StatusOK, &list)
}
