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

// authorise signs a horizon, and has it obeyed.
func (x *expirer) authorise(sub *subregion, h signedlog.Horizon) {
	h.Era = x.public.Era().Number
	x.grant(sub, h.Sign(x.signer))
}

// grant obeys a horizon, and passes it on if it is news.
func (x *expirer) grant(sub *subregion, signed codec.Signed) {
	for i, log := range [...]*signedlog.Archive{sub.data, sub.office} {
		if !log.Expire(signed) {
			continue
		}
		x.peers.tell(sub.index, &message.Message{Horizon: signed})
		for _, h := range sub.holders {
			if h.node.led() && h.sources()[i].reminders.claimed.Behind(catchup.Expired(log)) {
				x.out.Send(h.node.addr, &message.Message{Horizon: signed})
			}
		}
	}
}

// takeHorizon learns what another process has allowed to expire.
func (x *expirer) takeHorizon(signed codec.Signed) {
	theirs, err := signedlog.OpenHorizon(signed, x.public)
	if err == nil && x.layout.followed.Contains(theirs.Log.Subregion) {
		x.grant(x.layout.subregion(theirs.Log.Subregion), signed)
	}
}

// doubts reports whether a horizon that a node shows may be the lost network's, in one that 0.3.0 restored. Neither's name
// an era, and an empty replica needs the network's own. So it goes by the primary and a backup, of which one is honest.
func (x *expirer) doubts(node *storageNode, signed codec.Signed) bool {
	if signed == nil || x.public.Era().Number == 0 {
		return false
	}
	theirs, err := signedlog.OpenHorizon(signed, x.public)
	shown, h := node.source(theirs.Log)
	if err != nil || theirs.Era != 0 || shown == nil {
		return err == nil && theirs.Era == 0
	}
	own, _ := shown.Archive.Horizon()
	agreeing := 0
	for rank, other := range h.sub.holders {
		switch s, _ := other.node.source(theirs.Log); {
		case other.node.replied != 0 && s.bearsOut(own.Merge(theirs)):
			agreeing++
		case other.node.down:
		case rank == 0 || theirs.Time > x.clock.Date().Add(-x.plan.Retention):
			return true
		}
	}
	return agreeing < min(2, len(h.sub.holders))
}

// bearsOut reports whether a holder has expired as much as a horizon allows, or is so new that it has nothing to lose by it.
func (s *source) bearsOut(h signedlog.Horizon) bool {
	held := func(floor signedlog.Head) bool { return s.Claimed().Of(floor.Incarnation).Seq != 0 }
	return !s.reminders.claimed.Behind(catchup.ExpiredBy(h)) ||
		s.reminders.claimed == message.Expired{} && !s.Listing() && len(h.Floor) > 0 && !slices.ContainsFunc(h.Floor, held)
}

// compareHorizons must be called once a heartbeat for each holder that is up.
func (x *expirer) compareHorizons(h *holder) {
	for _, s := range h.sources() {
		r, now, own := &s.reminders, x.clock.Steady(), catchup.Expired(s.Archive)
		if now.Sub(r.comparedAt) < steady.Lapse {
			continue
		}
		behind, ahead := r.claimed.Behind(r.owed) && h.node.led(), own.Behind(r.claimed)
		if behind {
			x.out.Send(h.node.addr, &message.Message{Horizon: s.Archive.Reminder(r.turn)})
		}
		if ahead {
			h.node.send(x.out, &message.Message{Remind: &message.Remind{Log: s.Archive.Log, Turn: r.turn}})
		}
		if r.turn++; !behind && !ahead {
			r.turn = 0
		}
		r.owed, r.comparedAt = own, now
	}
}

// remind answers a peer for a node that this process leads, from its own copy.
func (x *expirer) remind(p *peer, node *storageNode, m *message.Remind) {
	if source, _ := node.source(m.Log); source != nil {
		x.out.Send(p.addr, &message.Message{Horizon: source.Archive.Reminder(m.Turn)})
	}
}
