package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// follower copies the holders' logs, and keeps track of how far each has been read.
type follower struct {
	out      message.Sender
	clock    *timekeeping
	deadline *deadline
	backlog  backlog
	// owned is the subregions whose logs queries wait for. The others give way on a full link.
	owned roster.Span
}

// catchUp fetches what the holder claims and the ledger lacks. Once nothing
// is lacking, the holder's latest reply is good for queries, and it reports so.
func (f *follower) catchUp(h *holder) (caughtUp bool) {
	if h.behindSince == 0 {
		return false
	}
	if h.data.Matched() && h.office.Matched() {
		h.orphans.outdate(h.node.probing.answeredAt)
		h.fresh, h.behindSince, h.lagging, h.unread = h.node.replied, 0, false, h.unread[:0]
		return true
	}
	if h.passReplies() && h.lagging {
		h.lagging = f.deadline.passed(f.clock.Now(), h.expected())
	}
	if !h.lagging {
		f.deadline.watch(h.expected())
	}
	if f.clock.Checking() {
		return false // what the batches bring to light could not be dated
	}
	if h.repeatsDue(f.clock.Now()) {
		return false
	}
	if !f.officeComesElsewhere(h) {
		f.pull(h, &h.office)
	}
	switch {
	case h.data.FarAhead(), h.lagging && h.node.far() && !h.data.Matched():
		f.awaitTurn(h)
	case f.owned.Contains(h.sub.index) || !h.node.crowded():
		f.pull(h, &h.data)
	}
	return false
}

// officeComesElsewhere reports whether a long run of records, which would have to
// cross a backhaul, has just been asked of another holder.
func (f *follower) officeComesElsewhere(h *holder) bool {
	return h.node.far() && h.office.FarAhead() && slices.ContainsFunc(h.sub.holders, func(other *holder) bool {
		return other != h && other.office.Awaited(f.clock.Now(), other.node.turn())
	})
}

// beginsToLag marks a holder that has been behind for longer than the deadline.
func (f *follower) beginsToLag(h *holder) bool {
	if h.lagging || h.behindSince == 0 || !f.deadline.passed(f.clock.Now(), h.expected()) {
		return false
	}
	h.lagging = true
	return true
}

func (f *follower) pull(h *holder, source *catchup.Source) {
	// A long reply on a slow link makes a node seem down. Asking again would queue another behind it.
	if (h.node.down || h.node.crowded()) && source.Awaited(f.clock.Now(), stallPatience) {
		return
	}
	if fetch := source.Pull(f.clock.Now()); fetch != nil {
		f.out.Send(h.node.addr, fetch)
	}
}

// repeatsDue reports whether what a far holder has just named is likely to come
// unasked, with the replies that are on their way.
func (h *holder) repeatsDue(now roster.Time) bool {
	p := &h.node.probing
	return h.node.far() && len(p.unanswered) > 0 && now.Sub(h.behindSince) < p.meter.usual()+2*p.meter.spacing()
}
