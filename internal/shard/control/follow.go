package control

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/paths"
)

// follower copies the holders' logs, and keeps track of how far each has been read.
type follower struct {
	unwritten func() int
	out       message.Sender
	clock     *timekeeping
	deadline  *paths.Deadline
	startup   *startup
	skipper   *skipper
	backlog   backlog
}

// catchUp fetches what the holder claims and the ledger lacks. It reports
// whether nothing is lacking any more, so that the holder's latest reply is good for queries.
func (f *follower) catchUp(h *holder) (caughtUp bool) {
	defer h.compare()
	defer f.reckon(h)
	for _, s := range h.sources() {
		s.Recognise()
	}
	if h.data.Matched() && h.office.Matched() {
		h.data.unlisted, h.office.unlisted = false, false
		h.lagging, h.data.direct, h.office.direct = false, false, false
		return h.reading.CatchUp()
	}
	if h.reading.Advance(h.holds) && h.lagging {
		h.lagging = f.deadline.Passed(f.clock.Steady(), h.expected())
	}
	if !h.lagging {
		f.deadline.Watch(h.expected())
	}
	if f.clock.Checking() {
		return false // what the batches bring to light could not be dated
	}
	for _, s := range h.sources() {
		switch {
		case s == &h.data && f.skipper.holdsBack(h):
		case s.FarAhead():
			f.awaitTurn(h, s)
		default:
			f.pull(h, s)
		}
	}
	return false
}

// expected returns when a holder that is behind could have been read, or Never.
func (h *holder) expected() steady.Time {
	if since := h.reading.BehindSince(); since != 0 {
		return since.Add(h.node.allowed())
	}
	return steady.Never
}

// beginsToLag marks a holder that has been behind for longer than the deadline.
func (f *follower) beginsToLag(h *holder) bool {
	if h.lagging || !f.deadline.Passed(f.clock.Steady(), h.expected()) {
		return false
	}
	h.lagging = true
	f.reckon(h)
	return true
}

// overdrawn reports whether a fetch would go to the node itself, and what it brought be refused.
func (f *follower) overdrawn(h *holder, s *source) bool {
	return (h.node.leader == nil || s.direct) && !s.Ration.Admits(f.clock.Steady())
}

func (f *follower) rests(h *holder, s *source) bool {
	return h.node.leader != nil && f.clock.Steady() < s.restUntil
}

// pull asks the node's leader for batches, but the node itself for its tips, unless that cannot be reached.
func (f *follower) pull(h *holder, s *source) {
	if h.node.standby && h.node.leader == nil || f.overdrawn(h, s) || f.rests(h, s) {
		return
	}
	now, node := f.clock.Steady(), h.node
	if node.leader != nil && !s.unlisted && s.AwaitsPage() && !s.Awaited(now, steady.Patience) {
		s.unlisted = true
		s.Reset()
	}
	fetch := s.Pull(now)
	if fetch == nil {
		return
	}
	s.owed = node.owes(fetch)
	switch m := (&message.Message{Fetch: fetch}); {
	case fetch.Tips && node.leader != nil && (s.unlisted || node.disconnected):
		s.Secondhand()
		node.send(f.out, m)
	case fetch.Tips || s.direct:
		f.out.Send(node.addr, m)
	default:
		node.send(f.out, m)
	}
}
