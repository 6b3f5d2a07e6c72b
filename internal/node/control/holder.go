package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// holder is one storage node's copy of one subregion's logs.
type holder struct {
	node *storageNode
	sub  *subregion
	// data and office are what the node claims to hold of the two logs, and horizon how far it
	// says that data has expired.
	data, office catchup.Source
	horizon      roster.Time
	orphans      orphans

	// fresh is the round of the latest probe for which the ledger has read everything that the
	// reply named. A query may rely on the holder only once fresh has reached the query's
	// round.
	fresh uint64
	// behindSince is when the oldest probe was sent whose reply the ledger has not caught up
	// with, or 0. lagging is set once that is longer ago than the deadline, and queries then
	// stop waiting.
	behindSince roster.Time
	lagging     bool
	// unread is its replies since fresh, oldest first.
	unread []reply
	// progressAt is when a fetch from the holder last brought something new.
	progressAt roster.Time
	// queuedAt is when it began to wait for a turn in the backlog, or 0, and
	// turnAt when it last had one.
	queuedAt, turnAt roster.Time
	// waited is the total time that it has waited for turns.
	waited time.Duration

	// A holder is expected to have only what the control center has had for a whole heartbeat.
	// Each of these is a position in the data log and one in the office log. owedNext was
	// taken at owedAt, and owed one heartbeat earlier. judged is what owed was at the holder's
	// latest reply, so an old claim is never compared with newer batches.
	owedNext, owed, judged [2]signedlog.Vector
	owedAt                 roster.Time
	// stalled is how long the holder's unproven claim alone has kept the subregion
	// unavailable. It last grew at stalledAt.
	stalled   time.Duration
	stalledAt roster.Time
}

func (h *holder) sources() [2]*catchup.Source { return [2]*catchup.Source{&h.data, &h.office} }

// expected returns when a holder that is behind could have been read: after a
// probe and a fetch, which on a backhaul may have to be sent again.
func (h *holder) expected() roster.Time {
	if h.node.far() {
		trip := h.node.probing.meter.usual()
		return h.behindSince.Add(min(2*trip+message.Trip(trip).Resend(), longestRead))
	}
	return h.behindSince
}

// longestRead, with the deadline, is less than a stream's label stands for.
const longestRead = 1300 * time.Millisecond

func (h *holder) claim(s *message.Status) {
	for _, source := range h.sources() {
		var held message.Holding
		i := slices.IndexFunc(s.Holdings, func(held message.Holding) bool { return held.Log == source.Archive.Log })
		if i >= 0 {
			held = s.Holdings[i]
		}
		switch {
		case s.Since == 0:
			source.Claim(held)
		case i >= 0:
			source.Move(held)
		default:
			continue
		}
		if source == &h.data {
			h.horizon = held.Horizon
		}
	}
}

// isCopy reports whether the holder has every batch, of every branch, that the
// control center has had for a heartbeat. One that claims what it has not shown does not count.
func (h *holder) isCopy() bool {
	return !h.node.down && h.node.replied != 0 && !h.lagging && !h.data.Lacks(h.judged[0]) && !h.office.Lacks(h.judged[1])
}

// lacksEarlierStarts reports whether a primary has yet to copy back something
// that it wrote, under its present key, before it last started.
func (h *holder) lacksEarlierStarts() bool {
	return slices.ContainsFunc(h.sub.data.Vector(), func(tip signedlog.Head) bool {
		return tip.Incarnation != h.node.incarnation && !h.sub.data.Includes(h.data.Claimed(), tip) && !h.sub.data.Former(tip.Incarnation)
	})
}

// farOwed stands in for the heartbeat where a batch crosses a backhaul to reach a
// backup, and may have to be sent again.
const farOwed = 4 * time.Second

// offer invites a holder to fetch what it has lacked for a whole heartbeat.
// That is how a node gets what only the audit saw, such as a rival branch, and
// how records reach a node that was down when they were written.
func (f *follower) offer(h *holder) {
	far := slices.ContainsFunc(h.sub.holders, func(h *holder) bool { return h.node.far() })
	if now := f.clock.Now(); !far || now.Sub(h.owedAt) >= farOwed {
		h.owed, h.owedNext, h.owedAt = h.owedNext, [2]signedlog.Vector{h.sub.data.Vector(), h.sub.office.Vector()}, now
	}
	var lacking []message.Holding
	for i, source := range h.sources() {
		if source.Lacks(h.owed[i]) {
			lacking = append(lacking, catchup.Holding(source.Archive))
		}
	}
	if horizon, signed := h.sub.data.Horizon(); h.horizon < horizon.Time {
		f.out.Send(h.node.addr, &message.Message{Horizon: signed})
	}
	if lacking != nil {
		f.out.Send(h.node.addr, &message.Message{Offer: lacking})
	}
}

// A backup that claims more than its primary has shown may hold stored readings
// that the primary hides, and the primary chooses how long they take to read.
// So the backup is believed, however slow it is. But it may be the liar: its
// word alone counts for only so long in each hour.
const (
	// stallPatience lets the longest reply cross a link of 256 kbit/s.
	stallPatience = 12 * time.Second
	stallMemory   = time.Hour
)

// holdsMore reports whether a holder that queries no longer wait for is believed
// to have batches that the ledger has not read.
func (f *follower) holdsMore(h *holder) bool {
	switch {
	case !h.lagging && !h.node.down:
		return false
	case h.orphans.any():
		return true
	case h.behindSince == 0:
		return false
	}
	return f.delivering(h) || h.stalled < stallPatience && (h.data.Credible() || h.office.Credible())
}

// countStall must be called once a heartbeat. Time counts against a backup only while its primary
// answers: otherwise it may be this process that is cut off.
func (f *follower) countStall(h *holder) {
	primary := h.sub.holders[0]
	if f.clock.Now().Sub(h.stalledAt) > stallMemory || f.delivering(h) {
		h.stalled = 0
	}
	if f.holdsMore(h) && !f.delivering(h) && h.queuedAt == 0 && !primary.node.down && !primary.lagging {
		h.stalled, h.stalledAt = h.stalled+heartbeat, f.clock.Now()
	}
}
