package control

import (
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
)

// debt is what a holder must have, to count as a copy.
//
// A batch that has just been written gets a Lapse to arrive. That grace is only for what this process saw
// being written. While it could not see a holder, that may have missed batches, lost its disk, or gained
// some that the others lack. So it counts for nothing until a later reply has been read, and then
// every holder of the subregion owes all of both logs at once.
type debt struct {
	// Each of these is a position in the data log and one in the office log. owedNext was
	// taken at owedAt, and owed the time before. judged is what owed was at the holder's
	// latest reply, so an old claim is not compared with newer batches.
	owedNext, owed, judged [2]signedlog.Vector
	owedAt                 steady.Time
	// stale is set until the ledger has read a reply that serves a later round than awayIn.
	stale  bool
	awayIn fresh.Round
	// repliedAt is when its latest reply came, or 0.
	repliedAt steady.Time
	offers    catchup.Offers
}

func (sub *subregion) positions() [2]signedlog.Vector {
	return [2]signedlog.Vector{sub.data.Vector(), sub.office.Vector()}
}

// callInDebts has every holder owe all that the process has.
func (sub *subregion) callInDebts() {
	all := sub.positions()
	for _, h := range sub.holders {
		h.debt.owedNext, h.debt.owed, h.debt.judged = all, all, all
	}
}

// wasAway says that replies up to a round no longer show what the holder has.
func (h *holder) wasAway(in fresh.Round) {
	h.debt.stale, h.debt.awayIn, h.debt.offers = true, max(h.debt.awayIn, in), 0
}

func (node *storageNode) wasAway(in fresh.Round) {
	for _, h := range node.holders {
		h.wasAway(in)
	}
}

// compare must be called when the ledger may have read another of the holder's replies.
func (h *holder) compare() {
	if h.debt.stale && !h.node.down && h.reading.Round() > h.debt.awayIn {
		h.debt.stale = false
		h.sub.callInDebts()
	}
}

// IsCopy reports whether the holder has every batch, of every branch, that it owes.
// One that claims what it has not shown does not count, and nor does one whose claim may be only in its memory.
func (h *holder) IsCopy() bool {
	return !h.debt.stale && !h.node.down && h.node.replied != 0 && !h.lagging && h.node.trouble != message.DiskStalled &&
		!h.data.Lacks(h.debt.judged[0]) && !h.office.Lacks(h.debt.judged[1])
}

// silentFor reports whether so long has passed since a reply.
func (d *debt) silentFor(now steady.Time, long time.Duration) bool {
	return d.repliedAt != 0 && now.Sub(d.repliedAt) >= long
}

// offer invites a holder to fetch what it has lacked for a Lapse, or else its leader, which may lack that too.
// That is how a node gets what only the audit saw, such as a rival branch, and
// how batches and records reach a node that was down when they were written.
func (f *follower) offer(h *holder) {
	now, d := f.clock.Steady(), &h.debt
	if now.Sub(d.owedAt) >= steady.Lapse {
		d.owed, d.owedNext, d.owedAt = d.owedNext, h.sub.positions(), now
	}
	if h.lagging && now.Sub(h.reading.BehindSince()) >= steady.Lapse {
		h.wasAway(h.reading.Round())
	}
	// While no query waits, a follower's asks have no deadline.
	if d.silentFor(now, steady.Lapse) {
		h.wasAway(h.node.replied)
	}
	var lacking []message.Holding
	for i, s := range h.sources() {
		if s.Lacks(d.owed[i]) {
			lacking = append(lacking, catchup.Holding(s.Archive))
		}
	}
	to := h.node.addr
	if h.node.leader != nil {
		to = h.node.leader.addr
	} else if h.node.standby {
		return
	}
	if d.offers.Due(lacking != nil) {
		f.out.Send(to, &message.Message{Offer: lacking})
	}
}
