package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/resume"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Listen has tell called with the news of the owned subregions, as each batch
// enters the ledger. It runs under the process's lock, and must not keep the slice.
func (n *Node) Listen(tell func([]query.News)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ledger.Listen(tell)
}

// Known returns what the ledger has at this moment: the query's readings, and
// as pending every other that is witnessed in range. It waits for no probe, so
// it says nothing of what may be missing.
func (n *Node) Known(q query.Query) api.Entries {
	q.Watermark = q.From
	return n.KnownWithGaps(q)
}

// KnownWithGaps is Known, but what is missing up to the query's watermark is a gap.
func (n *Node) KnownWithGaps(q query.Query) api.Entries {
	var a api.Answer
	for _, s := range q.Subregions {
		n.ledger.AppendPart(&a, q, s, ledger.Standing{})
	}
	return api.Entries{Gaps: a.Gaps, Pending: a.Pending, Readings: a.Readings}
}

// Arrivals returns the record of when the news came. It takes no lock.
func (n *Node) Arrivals() *arrivals.Log { return n.ledger.Arrivals() }

// Level says how far the process has told its news, and what other replicas may know besides. It takes no lock.
func (n *Node) Level() resume.Level { return n.level.Level() }

// dateArrivals waits for the sensors' word too, since all the servers may share a wrong time.
func (n *Node) dateArrivals() {
	if !n.clock.Confirmed() {
		return
	}
	now, replicas, behind := n.clock.Steady(), []resume.Replica(nil), []roster.Span(nil)
	for _, p := range n.peers.all {
		if n.peers.isReplica(p) {
			prompt := now.Sub(p.heardAt) < heartbeat && now.Sub(p.backAt) > 2*heartbeat && !p.way.Late
			replicas = append(replicas, resume.Replica{Control: p.addr.Index, InTouch: prompt && n.Ready() && !n.Rejoining() && n.carried.Recalled(p.addr)})
		}
	}
	for _, sub := range n.layout.subregions {
		if n.mayTrailIn(sub) {
			behind = append(behind, n.Plan.LogsOf(roster.Span{First: sub.index, Last: sub.index}))
		}
	}
	n.level.Review(n.Arrivals().Date(n.clock.Date()), n.clock.Proven(), n.layout.owned, replicas, behind)
}

// mayTrailIn reports whether a replica that is in touch may have long had batches of a log that this process lacks. That its
// words come promptly does not rule this out. It takes a recent reply of the primary that has been read, or else that replica's offer.
func (n *Node) mayTrailIn(sub *subregion) bool {
	if h := sub.holders[0]; !h.node.down {
		return h.lagging || h.data.FarAhead() || n.clock.Steady().Sub(h.debt.repliedAt) >= steady.Lapse
	}
	return slices.ContainsFunc(n.peers.answeringFor(sub), func(p *peer) bool {
		offer := p.sources[sub.data.Log]
		return n.sharer.hears(p) && (offer == nil || offer.Credible())
	})
}
