package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// Storage nodes cannot reach each other, so the control center carries each batch to the
// backups, and their shares back. It can make no share itself: a receipt still takes the disks
// and the keys of the primary and a backup. Each node is sent these by its own leader.

// replicator sends the holders the batches that the forwarder has not.
type replicator struct{ out message.Sender }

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

// clearWay asks a primary for a new chain if a batch that it has just sent is
// behind a backlog: here, or at each backup that is up.
func (r *replicator) clearWay(sub *subregion, b *signedlog.Batch) {
	up := slices.DeleteFunc(slices.Clone(sub.holders[1:]), func(h *holder) bool { return h.node.down || h.node.replied == 0 })
	near := slices.ContainsFunc(up, func(h *holder) bool { return !catchup.Backlogged(h.data.Claimed(), b.Head) })
	if catchup.Backlogged(sub.data.Vector(), b.Head) || len(up) > 0 && !near {
		r.out.Send(sub.holders[0].node.addr, &message.Message{Leave: &b.Head.Incarnation})
	}
}
