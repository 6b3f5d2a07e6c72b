package gateway

import (
	"slices"

	"example.com/levee/internal/proto/steady"
)

// A stream takes each shard's news from one replica, its source, over a connection of its own. The core chooses that too.

// Source returns the best replica of a shard. If there is another that may be asked, that is not the one to avoid.
func (c *Core) Source(now steady.Time, shard, avoid int) int {
	l := leg{replicas: c.replicasOf(now, shard)}
	l.asked = slices.DeleteFunc(slices.Clone(l.replicas), func(r *replica) bool { return r.index != avoid })
	if best := l.nextReplica(now); best != nil {
		return best.index
	}
	if len(l.asked) > 0 {
		return avoid
	}
	return l.replicas[0].index
}

// HasBetterSource reports whether another replica of a shard has a better rank than a source, or lags far less.
// Replicas that are overloaded alike do not, since moving between them would only add to their load.
func (c *Core) HasBetterSource(now steady.Time, shard, source int) bool {
	replicas := c.replicasOf(now, shard)
	at := slices.IndexFunc(replicas, func(r *replica) bool { return r.index == source })
	if at < 0 { // the plan no longer has it
		return true
	}
	present := replicas[at]
	return slices.ContainsFunc(replicas, func(other *replica) bool {
		switch {
		case other.contact != answering, !other.mayBeAsked():
			return false
		case other.rank() != present.rank():
			return other.rank() < present.rank()
		}
		return other.quickerThan(present, now, c.Deadline/2)
	})
}
