package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/salvage"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
)

// Import seals what the ledger lacks of some sifted readings of an owned subregion, and adds the outcome to a reply.
// The subregion is pending until a later call finds them in the ledger, and their entries on every holder.
func (n *Node) Import(now roster.Time, seg *segment.Segment, reply *api.Imported) {
	n.lock(now)
	defer n.mu.Unlock()
	sub := n.layout.subregion(seg.Subregion)
	if !n.history.catalog.IntervalRead(seg.Interval) {
		reply.Pending = append(reply.Pending, sub.index)
		return
	}
	horizon, _ := sub.data.Horizon()
	fresh, contradicted, expired := n.ledger.Lacks(seg, n.Plan.PeriodAt(max(horizon.Time, n.clock.Date().Add(-n.Plan.Retention))))
	for _, r := range contradicted {
		reply.Left = append(reply.Left, salvage.Left(n.Plan, sub.index, r, "the network has another version of it"))
	}
	for _, r := range expired {
		reply.Left = append(reply.Left, salvage.Left(n.Plan, sub.index, r, "it is older than the retention"))
	}
	reply.New, reply.Known = reply.New+len(fresh), reply.Known+len(seg.Readings)-len(fresh)-len(contradicted)-len(expired)
	if len(fresh) > 0 {
		entry, signed := n.sealer.sign(&segment.Segment{Interval: seg.Interval, Readings: fresh})
		entry.Unjudged, entry.Imported = true, true
		n.history.catalog.Offer(n.clock.Steady(), entry, signed)
	}
	if len(fresh) > 0 || slices.ContainsFunc(sub.holders, func(h *holder) bool { return h.office.Lacks(sub.sealing.importRecords) }) {
		reply.Pending = append(reply.Pending, sub.index)
	}
}
