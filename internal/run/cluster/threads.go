package cluster

import "example.com/levee/internal/proto/message"

// sharing returns how many control processes the machine runs, or 0 if they are all of one shard.
func (c *Cluster) sharing() (processes int) {
	shards := map[int]bool{}
	for _, m := range c.members() {
		if m.who.Role == message.Control {
			shards[c.Plan().Serves(m.who.Index)], processes = true, processes+1
		}
	}
	if len(shards) < 2 {
		return 0
	}
	return processes
}
