package office

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

type pendingRecord struct {
	sub      *view.Subregion
	batch    *signedlog.Batch
	ticket   uint64
	filed    steady.Time
	storedBy []view.Node
	// starts has the start of each of those that was known when it said so.
	starts map[view.Node]signedlog.Incarnation
	// replicas are the other control processes that answer for the subregion, and keptBy those that have it on their disks.
	replicas, keptBy []message.Addr
	// enrols is set if the record is an enrolment, and retires if it is a retirement.
	enrols, retires bool
	// pushedAt is when it was last sent again, or 0.
	pushedAt steady.Time
	// confirmed is told whether a holder has it.
	confirmed func(stored bool)
	// order is the record's, if it has one.
	order *ledger.Order
}

// abandonAfter ends the wait for a confirmation. The record stays in the log,
// and holders fetch it when they can.
const abandonAfter = 30 * time.Second

// within reports whether a word that the records up to one are stored covers this one.
func (f *pendingRecord) within(s *message.Stored) bool {
	head := f.batch.Head
	return f.batch.Log == s.Log && head.Incarnation == s.Head.Incarnation && head.Seq <= s.Head.Seq && f.sub.Office.Has(s.Head)
}

// Stored takes the word of a storage node.
func (o *Office) Stored(node view.Node, s *message.Stored) {
	for _, f := range o.unconfirmed {
		if f.within(s) && slices.ContainsFunc(f.sub.Holders, func(h view.Holder) bool { return h.Node() == node }) && !slices.Contains(f.storedBy, node) {
			f.storedBy, f.starts[node] = append(f.storedBy, node), node.Incarnation()
		}
	}
	o.Confirm()
}

// Kept takes the word of a peer. Another shard's does not count, since no replica compares its records with that.
// Of an action that the peer has taken itself, the word means that it is confirmed.
func (o *Office) Kept(p message.Addr, s *message.Stored) {
	o.fromPeers = slices.DeleteFunc(o.fromPeers, func(a *givenAction) bool { return a.taker == p && a.Subregion == s.Log.Subregion && a.Head == s.Head })
	for _, f := range o.unconfirmed {
		if f.within(s) && slices.Contains(f.replicas, p) && !slices.Contains(f.keptBy, p) {
			f.keptBy = append(f.keptBy, p)
		}
	}
	o.Confirm()
}

// AskAgain voids the word of a peer that has a new link, and perhaps another disk. It returns the records to push to it.
func (o *Office) AskAgain(p message.Addr) (records []*signedlog.Batch) {
	for _, f := range o.unconfirmed {
		if slices.Contains(f.replicas, p) {
			f.keptBy, records = slices.DeleteFunc(f.keptBy, func(other message.Addr) bool { return other == p }), append(records, f.batch)
		}
	}
	return records
}

// Confirm waits for every holder that is up, since any one of them may be
// lying; but for no longer than a deadline, since one may be stalling.
func (o *Office) Confirm() {
	now, deadline := o.clock.Steady(), o.host.Patience()
	o.unconfirmed = slices.DeleteFunc(o.unconfirmed, func(f *pendingRecord) bool {
		f.recount()
		awaited := slices.ContainsFunc(f.sub.Holders, func(h view.Holder) bool { return !h.Node().Down() && !slices.Contains(f.storedBy, h.Node()) })
		waited := now.Sub(f.filed)
		if f.ticket <= o.synced && f.safe(awaited) && (!awaited || waited > deadline) && f.inTurn(waited) {
			f.confirmed(len(f.storedBy) > 0)
			return true
		}
		return waited > abandonAfter
	})
	o.pushUnanswered(now, deadline)
}

// pushUnanswered sends a record again, every second deadline, until a holder has answered for it. A process pushes only to the
// nodes that it leads, and a standby that has just woken leads none. They then come by the record in other ways, and may give no word.
func (o *Office) pushUnanswered(now steady.Time, deadline time.Duration) {
	for _, f := range o.unconfirmed {
		if len(f.storedBy) == 0 && now.Sub(max(f.filed, f.pushedAt)) > 2*deadline {
			f.pushedAt = now
			o.host.SendRecords(f.sub, f.batch)
		}
	}
}

// Idle reports whether every action that the process has taken is on another disk too.
func (o *Office) Idle() bool { return len(o.unconfirmed) == 0 && len(o.pending.all) == 0 }

// recount goes by the claim of a holder that has started again since its word, perhaps on another disk.
func (f *pendingRecord) recount() {
	for _, h := range f.sub.Holders {
		if start, said := f.starts[h.Node()]; said && start != h.Node().Incarnation() {
			f.storedBy = slices.DeleteFunc(f.storedBy, func(node view.Node) bool { return node == h.Node() })
			if !h.LacksRecords(signedlog.Vector{f.batch.Head}) {
				f.storedBy = append(f.storedBy, h.Node())
			}
		}
	}
}

// safe reports whether enough other disks have the record. One holder will do, or a replica if no holder is awaited.
//
// An enrolment needs most of the holders, because a replica that does not know of it goes on excusing the sensor,
// and may call a part complete. Every available answer has read the primary and a backup, so it meets any majority.
// But the one holder in which they meet may have gone back to an earlier disk, which can look just like a restart.
// So unless every holder has it, every replica must have it too.
func (f *pendingRecord) safe(awaited bool) bool {
	if f.enrols {
		return len(f.storedBy) == len(f.sub.Holders) || 2*len(f.storedBy) > len(f.sub.Holders) && len(f.keptBy) == len(f.replicas)
	}
	return len(f.storedBy) > 0 || len(f.keptBy) > 0 && !awaited
}

// inTurn reports whether any enrolment from now on would count after a retirement. A replica that
// has no way to read that goes by its clock, which may be behind this one though both are in step.
func (f *pendingRecord) inTurn(waited time.Duration) bool {
	return !f.retires || len(f.storedBy) > 0 || len(f.keptBy) == len(f.replicas) || waited > 2*clock.Tolerance
}
