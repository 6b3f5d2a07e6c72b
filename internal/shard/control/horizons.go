package control

import (
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A horizon goes once to each peer, and to each holder by its leader. Whoever misses it shows
// that: a holder's claim says how far each log has expired. The leader then reminds a holder
// that is behind, and a process that is behind a holder asks for a reminder.

// reminders is the state of that exchange, for one holder's copy of one log.
type reminders struct {
	// claimed is the holder's word. owed is how far the process's copy had expired at comparedAt.
	claimed, owed message.Expired
	comparedAt    steady.Time
	// turn counts the comparisons since the two last agreed.
	turn int
}

// passOnHorizon sends one that the process has just obeyed to the peers, and to the holders that it leads.
func (sh *sharer) passOnHorizon(log signedlog.Log, signed codec.Signed) {
	sh.peers.tell(log.Subregion, &message.Message{Horizon: signed})
	for _, h := range sh.layout.subregion(log.Subregion).holders {
		if s, _ := h.node.source(log); h.node.led() && s.reminders.claimed.Behind(catchup.Expired(s.Archive)) {
			sh.out.Send(h.node.addr, &message.Message{Horizon: signed})
		}
	}
}

// doubts reports whether a horizon that a node shows may not be this network's. One under a former signer may be a thief's. One that
// names no era may be the lost network's, where 0.3.0 restored. An empty replica needs the network's own, which look the same.
// So it goes by the primary and a backup, of which one is honest.
func (in *intake) doubts(node *storageNode, signed codec.Signed) bool {
	if signed == nil || in.public.Era().Number == 0 && len(in.public.Former) == 0 {
		return false
	}
	theirs, err := signedlog.OpenHorizon(signed, in.public)
	shown, h := node.source(theirs.Log)
	ambiguous := err == nil && (theirs.Era != in.public.Era().Number || len(in.public.Former) > 0 && !signed.By(in.public.Authority))
	if !ambiguous || shown == nil {
		return ambiguous
	}
	own, _ := shown.Archive.Horizon()
	agreeing, early := 0, theirs.Time > in.clock.Date().Add(-in.plan.InForce().Retention)
	for rank, other := range h.sub.holders {
		switch s, _ := other.node.source(theirs.Log); {
		case other.node.replied != 0 && s.bearsOut(own.Merge(theirs), early):
			agreeing++
		case other.node.down:
		case rank == 0 || early:
			return true
		}
	}
	return agreeing < min(2, len(h.sub.holders))
}

// bearsOut reports whether a holder has expired as much as a horizon allows, or is so new that it has nothing to lose by it.
// Any holder has something to lose by an early one, whose time is within the retention.
func (s *source) bearsOut(h signedlog.Horizon, early bool) bool {
	held := func(floor signedlog.Head) bool { return s.Claimed().Of(floor.Incarnation).Seq != 0 }
	return !s.reminders.claimed.Behind(catchup.ExpiredBy(h)) ||
		!early && s.reminders.claimed == message.Expired{} && !s.Listing() && len(h.Floor) > 0 && !slices.ContainsFunc(h.Floor, held)
}

// compareHorizons must be called once a heartbeat for each holder that is up.
func (f *follower) compareHorizons(h *holder) {
	for _, s := range h.sources() {
		r, now, own := &s.reminders, f.clock.Steady(), catchup.Expired(s.Archive)
		if now.Sub(r.comparedAt) < steady.Lapse {
			continue
		}
		behind, ahead := r.claimed.Behind(r.owed) && h.node.led(), own.Behind(r.claimed)
		if behind {
			f.out.Send(h.node.addr, &message.Message{Horizon: s.Archive.Reminder(r.turn)})
		}
		if ahead {
			h.node.send(f.out, &message.Message{Remind: &message.Remind{Log: s.Archive.Log, Turn: r.turn}})
		}
		if r.turn++; !behind && !ahead {
			r.turn = 0
		}
		r.owed, r.comparedAt = own, now
	}
}

// remind answers a peer for a node that this process leads, from its own copy.
func (f *follower) remind(p *peer, node *storageNode, m *message.Remind) {
	if source, _ := node.source(m.Log); source != nil {
		f.out.Send(p.addr, &message.Message{Horizon: source.Archive.Reminder(m.Turn)})
	}
}
