package outlet

import (
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// offerEvery is how often an offer is made anew, while pulses are asked for. One takes about 0.2 ms for 200 subregions.
const offerEvery = 250 * time.Millisecond

// Offers has the watermark that a node's pulses offer. It is safe for concurrent use.
type Offers struct {
	// Go does work aside, since reading the ledger may have to wait.
	Go func(work func())
	// latest and begunAt are roster.Times.
	latest, begunAt atomic.Int64
	making          atomic.Bool
}

// Latest returns the last offer that was made, and has the next one made if it is time. It does not wait.
func (o *Offers) Latest(n *control.Node, now roster.Time) roster.Time {
	if now.Sub(roster.Time(o.begunAt.Load())).Abs() >= offerEvery && n.Ready() && o.making.CompareAndSwap(false, true) {
		o.begunAt.Store(int64(now))
		o.Go(func() {
			defer o.making.Store(false)
			o.latest.Store(int64(offerFor(n, now)))
		})
	}
	return roster.Time(o.latest.Load())
}

// offerFor returns the latest watermark that adds no gap to any query about the node's shard. One about all values has the gaps of every other.
func offerFor(n *control.Node, now roster.Time) roster.Time {
	owned, offer := n.Plan.Owned(n.Index), now
	for kind := range roster.Kind(roster.Kinds) {
		earliest := n.Watermark(now)
		q := query.Query{Kind: kind, Values: roster.AllValues, Subregions: api.Span(owned.First, owned.Last), From: earliest, To: now, Watermark: earliest, Started: n.Plan.Start}
		offer = min(offer, n.WatermarkFor(now, &q))
	}
	return offer
}
