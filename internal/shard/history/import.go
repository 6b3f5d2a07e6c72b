package history

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/shard/view"
	"example.com/levee/internal/storage/salvage"
)

// Import seals what the ledger lacks of some sifted readings of an owned subregion, and adds the outcome to a reply.
// The subregion is pending until a later call finds them in the ledger, and their entries on every holder.
func (hist *History) Import(seg *segment.Segment, reply *api.Imported) {
	sub := hist.layout.Subregion(seg.Subregion)
	if !hist.catalog.IntervalRead(seg.Interval) {
		reply.Pending = append(reply.Pending, sub.Index)
		return
	}
	horizon, _ := sub.Data.Horizon()
	fresh, contradicted, expired := hist.ledger.Lacks(seg, hist.plan.PeriodAt(max(horizon.Time, hist.clock.Date().Add(-hist.plan.InForce().Retention))))
	for _, r := range contradicted {
		reply.Left = append(reply.Left, salvage.Left(hist.plan, sub.Index, r, "the network has another version of it"))
	}
	for _, r := range expired {
		reply.Left = append(reply.Left, salvage.Left(hist.plan, sub.Index, r, "it is older than the retention"))
	}
	reply.New, reply.Known = reply.New+len(fresh), reply.Known+len(seg.Readings)-len(fresh)-len(contradicted)-len(expired)
	if len(fresh) > 0 {
		d := hist.sealer.draft(&segment.Segment{Interval: seg.Interval, Readings: fresh})
		d.entry.Unjudged, d.entry.Imported = true, true
		hist.sealer.offer(d.sign(hist.sealer.signer))
	}
	if len(fresh) > 0 || !hist.heldByAll(sub) {
		reply.Pending = append(reply.Pending, sub.Index)
	}
}

// heldByAll reports whether every holder is up, with the subregion's logs and segments. What the ledger
// knows from a backup may so far be on no storage node.
func (hist *History) heldByAll(sub *view.Subregion) bool {
	for rank, h := range sub.Holders {
		if h.LacksRecords(hist.sealer.states.Of(sub).importRecords) || !hist.catalog.Holds(sub.Index, rank, hist.SealedBy(sub)) {
			return false
		}
	}
	return allCopies(sub)
}
