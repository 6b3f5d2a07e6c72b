package office

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// A holder stores a record only after all the earlier ones of its chain, and a confirmation waits for it only until a deadline.
// So while one catches up, actions and alarms' events go in a new chain, which it can store at once.

// bypass is the chain that a subregion's records go in.
type bypass struct {
	// begun counts the chains that this start has begun for them. With none, they go in the start's own.
	begun   signedlog.Incarnation
	begunAt steady.Time
}

// clearChain returns the chain for a record. That has no backlog for a holder that is up, if the record awaits a confirmation.
// For an alarm's own event it has no long one: every burst of events would otherwise leave a chain for good.
// A holder that only pretends to lag gets a new chain for each long run of records, and one a minute, at most.
func (o *Office) clearChain(sub *view.Subregion, r Record, awaited bool) signedlog.Incarnation {
	b := o.bypasses.Of(sub)
	tip := sub.Office.Vector().Of(o.incarnation + b.begun)
	catchesUp := func(h view.Holder) bool {
		return !h.Node().Down() && !h.IsCopy() && h.LacksRecords(signedlog.Vector{tip}) && (awaited || r.Event != nil && catchup.Backlogged(h.ClaimedRecords(), tip))
	}
	if tip.Seq > catchup.LongRun && o.clock.Steady().Sub(b.begunAt) >= steady.Seldom && slices.ContainsFunc(sub.Holders, catchesUp) {
		b.begun, b.begunAt = b.begun+1, o.clock.Steady()
	}
	return o.incarnation + b.begun
}

// Written returns the last record of each chain that this start of the process has written about a subregion.
func (o *Office) Written(sub *view.Subregion) (tips signedlog.Vector) {
	for i := range o.bypasses.Of(sub).begun + 1 {
		if tip := sub.Office.Vector().Of(o.incarnation + i); tip.Seq > 0 {
			tips = append(tips, tip)
		}
	}
	return tips
}
