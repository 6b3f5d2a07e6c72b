package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
)

// holder is one storage node's copy of one subregion's logs.
type holder struct {
	node *storageNode
	sub  *subregion
	// data and office are what the node claims to hold of the two logs.
	data, office source

	// reading says which queries may rely on the holder. lagging is set once the ledger has been
	// behind one of its replies for longer than the deadline, and queries then stop waiting.
	reading fresh.Reading[position]
	lagging bool
	// progressAt is when a fetch from the holder last brought something new.
	progressAt steady.Time
	// waited is the total time that it has waited for turns.
	waited time.Duration
	// fruitless is set from when it is given a turn until a fetch brings something new.
	fruitless bool

	// start is used only by a standby.
	start recentStart

	debt debt
	stall
}

// source is a holder's claim to one log, and the fetching from it.
type source struct {
	catchup.Source
	// direct is set if the node's leader cannot supply what is claimed.
	direct bool
	// unlisted is set if the node has not answered a fetch of its tips, and its leader is asked instead.
	unlisted bool
	// owed is set if the latest fetch was for something that the node had itself named.
	owed bool
	// restUntil is when a process that is short of CPU may ask its leader again, which has yet to fetch what it lacks and will pass that on.
	restUntil steady.Time
	// queuedAt is when it began to wait for a turn in the backlog, or 0.
	queuedAt  steady.Time
	reminders reminders
}

// position is what a reply named of the two logs. It is partial while some tips are still being listed.
type position struct {
	data, office signedlog.Vector
	partial      bool
}

func (h *holder) sources() [2]*source { return [2]*source{&h.data, &h.office} }

// claim takes all that the node holds.
func (h *holder) claim(all []message.Holding) {
	for _, s := range h.sources() {
		var held message.Holding
		if i := slices.IndexFunc(all, func(held message.Holding) bool { return held.Log == s.Archive.Log }); i >= 0 {
			held = all[i]
		}
		s.Claim(held)
		s.reminders.claimed = held.Expired()
	}
}

// noteReply keeps the holder's latest reply until the ledger has read what it names.
func (h *holder) noteReply(now steady.Time, round fresh.Round) {
	h.debt.judged, h.debt.repliedAt = h.debt.owed, now
	h.reading.Replied(now, round, position{h.data.Claimed(), h.office.Claimed(), h.data.Listing() || h.office.Listing()})
}

// holds reports whether the ledger has read up to a position. It has no use for instruments' readings.
func (h *holder) holds(p position) bool {
	lacks := func(log *signedlog.Archive, tips signedlog.Vector) bool {
		return slices.ContainsFunc(tips, func(tip signedlog.Head) bool { return !log.Has(tip) && !log.Log.Bulk(tip.Incarnation) })
	}
	return !p.partial && !lacks(h.sub.data, p.data) && !lacks(h.sub.office, p.office)
}

// LacksEarlierStarts reports whether a primary has yet to copy back something
// that it wrote, under its present key, before it last started.
func (h *holder) LacksEarlierStarts() bool {
	return slices.ContainsFunc(h.sub.data.Vector(), func(tip signedlog.Head) bool {
		return tip.Incarnation != h.node.chain && !h.sub.data.Includes(h.data.Claimed(), tip) && !h.sub.data.Former(tip.Incarnation) &&
			!tip.Incarnation.Follows(h.node.chain) && !slices.Contains(h.node.left, tip.Incarnation) // a batch comes before the reply that names it
	})
}
