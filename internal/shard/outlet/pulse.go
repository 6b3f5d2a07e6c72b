package outlet

import (
	"sync/atomic"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/control"
)

// lookEvery is how often the ledger is read for pulses, while those are asked for. That takes about 0.2 ms for 200 subregions.
const lookEvery = 250 * time.Millisecond

// Pulses makes a node's. It is safe for concurrent use.
type Pulses struct {
	node  *control.Node
	aside func(work func())
	// These are from the last look, which began at lookedAt. offer and lookedAt are roster.Times.
	offer, lookedAt atomic.Int64
	hasHistory      atomic.Bool
	looking         atomic.Bool
}

// NewPulses takes a function that does work aside, since a look at the ledger may have to wait.
func NewPulses(n *control.Node, aside func(work func())) *Pulses {
	return &Pulses{node: n, aside: aside}
}

// Next returns a pulse with all that the node knows. It does not wait, so what it has from the ledger is as of an earlier call.
func (p *Pulses) Next(now roster.Time) *message.Pulse {
	n := p.node
	if now.Sub(roster.Time(p.lookedAt.Load())).Abs() >= lookEvery && n.Ready() && p.looking.CompareAndSwap(false, true) {
		p.lookedAt.Store(int64(now))
		p.aside(func() {
			defer p.looking.Store(false)
			p.offer.Store(int64(offerFor(n, now)))
			p.hasHistory.Store(len(n.UnreadHistory()) == 0)
		})
	}
	pulse := &message.Pulse{Rank: rankOf(n, now), Backlog: n.Unentered(now), RoundTrip: n.RoundTrip(), Revisions: n.Revisions.State().Digest}
	pulse.Offer, pulse.HasHistory = roster.Time(p.offer.Load()), p.hasHistory.Load()
	if n.SurelyInStep(now) {
		pulse.Clock = now
	}
	return pulse
}

// rankOf returns a node's rank, whatever it is asked.
func rankOf(n *control.Node, now roster.Time) message.Rank {
	switch {
	case n.Asleep():
		return message.Asleep
	case !n.Ready():
		return message.Starting
	case n.Stranded(), n.Isolated(), !n.SurelyInStep(now):
		return message.CutOff
	case n.Rejoining(), n.Trailing():
		return message.Behind
	case n.Limping(), n.Starved():
		return message.Slow
	}
	return message.Fit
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
