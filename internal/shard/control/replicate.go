package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Storage nodes cannot reach each other, so the control center carries each batch to the
// backups, and their shares back. It can make no share itself: a receipt still takes the disks
// and the keys of the primary and a backup. Each node is sent these by its own leader.

// receiptCost is about the bytes of one receipt, and of the message around receipts or shares.
const receiptCost = 64

// replicator carries messages between storage nodes.
type replicator struct {
	out    message.Sender
	clock  *timekeeping
	layout *layout
}

// push sends a batch that the process holds to the holders that it leads, but for its writer.
func (r *replicator) push(sub *subregion, b *signedlog.Batch) {
	for i, h := range sub.holders {
		if h.node.led() && (i > 0 || b.Log.Office) {
			r.out.Send(h.node.addr, &message.Message{Push: b})
		}
	}
}

// pushFetched sends records that the process has fetched to the holders that it leads and that lack them. Their
// writer's push may yet come, but is then no news and goes no further. A long run is left to the holders to fetch.
func (r *replicator) pushFetched(sub *subregion, records []*signedlog.Batch) {
	if len(records) > catchup.LongRun {
		return
	}
	for _, h := range sub.holders {
		for _, b := range records {
			if h.node.led() && h.node.replied != 0 && h.office.Lacks(signedlog.Vector{b.Head}) {
				r.out.Send(h.node.addr, &message.Message{Push: b})
			}
		}
	}
}

// passShares takes what a backup has said of a batch to its primary.
func (r *replicator) passShares(backup *storageNode, s *message.Stored, relayed bool) {
	if _, h := backup.source(s.Log); h != nil && h != h.sub.holders[0] {
		passed := *s
		passed.Peer = backup.addr.Index
		r.pass(backup, h.sub.holders[0].node, receiptCost+keys.TagSize*len(s.Shares), relayed, &message.Message{Stored: &passed}, &message.Message{Stored: s})
	}
}

// passReceipts takes a primary's receipts to the neighbour whose radio is to send them.
func (r *replicator) passReceipts(from *storageNode, m *message.Receipts, relayed bool) {
	if distance := m.Peer - from.addr.Index; distance != 0 && max(distance, -distance) <= roster.StorageReach && r.layout.reached.Contains(m.Peer) {
		passed := &message.Receipts{Peer: from.addr.Index, List: m.List}
		r.pass(from, r.layout.node(m.Peer), receiptCost*(1+len(m.List)), relayed, &message.Message{Receipts: passed}, &message.Message{Receipts: m})
	}
}

// pass sends a node a neighbour's message, or gives the original to that node's leader. It is rationed, since the neighbour may be captured.
func (r *replicator) pass(from, to *storageNode, cost int, relayed bool, passed, original *message.Message) {
	switch ration := &from.passed[to.addr.Index-from.addr.Index+roster.StorageReach]; {
	case cost > receiptCost*(1+signedlog.MaxEntries) || !ration.Take(r.clock.Steady(), cost):
	case to.leader == nil:
		r.out.Send(to.addr, passed)
	case !relayed:
		r.out.Send(to.leader.addr, from.relay(original))
	}
}

// clearWay asks a primary for a new chain if a batch that it has just sent is
// behind a backlog: here, or at each backup that is up.
func (r *replicator) clearWay(sub *subregion, b *signedlog.Batch) {
	up := slices.DeleteFunc(slices.Clone(sub.holders[1:]), func(h *holder) bool { return h.node.down || h.node.replied == 0 })
	near := slices.ContainsFunc(up, func(h *holder) bool { return !catchup.Backlogged(h.data.Claimed(), b.Head) })
	if catchup.Backlogged(sub.data.Vector(), b.Head) || len(up) > 0 && !near {
		r.out.Send(sub.holders[0].node.addr, &message.Message{Leave: &b.Head.Incarnation})
	}
}
