package office

import (
	"slices"

	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A holder stores a record only after all the earlier ones of its chain, and a confirmation waits for it only until a deadline.
// So while one catches up, what is to be confirmed goes in a new chain, which it can store at once.

// bypass is the chain that a subregion's confirmed records go in.
type bypass struct {
	// begun counts the chains that this start has begun for them. With none, they go with its other records.
	begun   signedlog.Incarnation
	begunAt steady.Time
}

// clearChain returns a chain that has no backlog for a holder that is up. One that only pretends to lag gets a new chain
// for each long run of operators' actions, and one a minute, at most.
func (o *Office) clearChain(sub *view.Subregion) signedlog.Incarnation {
	b := o.bypasses.Of(sub)
	tip := sub.Office.Vector().Of(o.incarnation + b.begun)
	catchesUp := func(h view.Holder) bool {
		return !h.Node().Down() && !h.IsCopy() && h.LacksRecords(signedlog.Vector{tip})
	}
	if tip.Seq > catchup.LongRun && o.clock.Steady().Sub(b.begunAt) >= steady.Seldom && slices.ContainsFunc(sub.Holders, catchesUp) {
		b.begun, b.begunAt = b.begun+1, o.clock.Steady()
	}
	return o.incarnation + b.begun
}
