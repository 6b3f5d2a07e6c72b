package control

import (
	"maps"
	"slices"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/signedlog"
)

// A survivor logs the reports of a chain that its network had cut again, in batches that no revocation names. So it also
// shows the old ones, backwards from the revocation's position. What they say of the revoked sensor fits no log, and is sealed at once.

// revokedBefore is a batch that is known by hashes to lead to a sensor's revocation.
type revokedBefore struct {
	sensor roster.SensorID
	head   signedlog.Head
}

// takeRevokedStray sends a batch of reports back once the ledger has the revoked sensors' readings that count in it.
func (n *Node) takeRevokedStray(node *storageNode, b *signedlog.Batch) {
	if n.restoration.at() == 0 || !n.layout.owned.Contains(b.Log.Subregion) || !n.startup.ready.Load() {
		return
	}
	counts := n.revoker.precedes(b)
	if len(counts) == 0 || slices.Contains(slices.Collect(maps.Values(counts)), 0) {
		return
	}
	near, settled := n.Plan.LogsOf(roster.Span{First: b.Log.Subregion, Last: b.Log.Subregion}), true
	for _, entry := range b.Entries {
		r := n.ledger.Authentic(entry)
		if r == nil || !r.HasReading || r.Period >= counts[r.Sensor] || !near.Contains(r.Subregion) || !n.layout.followed.Contains(r.Subregion) ||
			n.ledger.Knows([]ledger.Verified{{Report: &report.Report{Header: r.Header}}}) {
			continue
		}
		settled = false
		n.sealer.offer(&segment.Segment{Interval: segment.IntervalAt(n.Plan, r.Subregion, r.Period), Readings: segment.Readings{{Slot: r.Slot, Value: r.Value, X: r.X}}})
	}
	if settled {
		n.Out.Send(node.addr, &message.Message{Stray: b})
	}
}

// precedes returns the sensors whose revocations a batch is known to lead to, each with its first excused period,
// or 0 if it has none yet. It notes the same of its parent.
func (r *revoker) precedes(b *signedlog.Batch) map[roster.SensorID]roster.Period {
	firsts, excused := map[roster.SensorID]roster.Period{}, map[roster.SensorID]roster.Period{}
	for _, revocation := range r.book.State().Revocations() {
		if revocation.Excuses() {
			excused[revocation.Sensor] = max(excused[revocation.Sensor], revocation.First)
		}
	}
	for _, revocation := range r.book.State().Revocations() {
		if id := revocation.Sensor; r.strays[revokedBefore{id, b.Head}] || slices.Contains(revocation.Logged[b.Log.Subregion], b.Head) {
			if r.strays == nil {
				r.strays = map[revokedBefore]bool{}
			}
			firsts[id], r.strays[revokedBefore{id, b.Parent}] = excused[id], true
		}
	}
	return firsts
}
