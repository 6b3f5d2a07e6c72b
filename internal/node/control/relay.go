package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// A query waits for all that a backup names. If the primary keeps batches back, each must be
// fetched, which on a backhaul triples the wait. So once the backups have been first with two
// batches within relayFor, they are asked to push that log's new batches too. An honest
// primary's own push has half as far to go, so for it the request soon lapses.
const relayFor = time.Minute

// relaying is whether a subregion's backups are asked to push its batches.
type relaying struct {
	// bypassedAt is when a backup was last first with a batch.
	bypassedAt, until roster.Time
}

// noteFirst must be told of the holder that a new batch of readings came from.
func (sub *subregion) noteFirst(now roster.Time, h *holder) {
	primary, r := sub.holders[0].node, &sub.relaying
	if h.node == primary || primary.down || primary.crowded() || h.data.FarAhead() {
		return
	}
	if now.Sub(r.bypassedAt) < relayFor {
		r.until = now.Add(relayFor)
	}
	r.bypassedAt = now
}

// relays returns the logs whose new batches the node should push for their writers.
func (node *storageNode) relays(now roster.Time) (logs message.Neighbours) {
	for _, h := range node.holders {
		if primary := h.sub.holders[0].node; now < h.sub.relaying.until && primary != node && !primary.down {
			logs = logs.With(h.sub.index - node.addr.Index)
		}
	}
	return logs
}

// usable returns the latest round of queries that need not wait for the holder.
//
// A primary names a batch a round trip before its backups can. If it has been caught withholding,
// it could as well not name it, so its word secures nothing: only its sign of life is waited for.
// Each stored reading is on a backup, and all of those are still read.
func (h *holder) usable() (round uint64) {
	sub, away := h.sub, func(backup *holder) bool { return backup.node.down || backup.lagging }
	if h == sub.holders[0] && h.node.far() && sub.audit.caught == h.node.incarnation && !slices.ContainsFunc(sub.holders[1:], away) {
		return h.node.replied
	}
	return h.fresh
}
