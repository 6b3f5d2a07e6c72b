package control

import (
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// An answer's watermark starts at lag behind the clock, which nobody can hold
// back, and moves forward for as long as that adds no gap and passes no audit.
// It is fixed before the query's probes go out. Evidence only grows, so what
// the replies bring can only confirm it, and all shards can be given the same one.

// Watermark returns the earliest that an answer's can be.
func (n *Node) Watermark(now roster.Time) roster.Time { return view.WatermarkAt(n.Plan, now) }

// WatermarkFor returns the latest watermark that the query's subregions allow,
// and at least the one that it has. It takes no turn at the process's lock.
func (n *Node) WatermarkFor(now roster.Time, q *query.Query) roster.Time {
	if q.Watermark < n.Plan.Start {
		return q.Watermark // before its first slots are due, a network would seem accounted for
	}
	limit := now
	for _, s := range q.Subregions {
		limit = min(limit, n.auditor.Audited(n.layout.subregion(s).view))
	}
	limit = n.ledger.AccountedFor(q, limit, q.Subregions...)
	return max(q.Watermark, limit-limit%roster.Time(time.Millisecond))
}
