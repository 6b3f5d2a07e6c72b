package storage

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// answerProbe touches no disk, so that a busy node still answers at once.
func (n *Node) answerProbe(from message.Addr, p *message.Probe) {
	n.uplink.hear(n.now, p)
	follower := n.followers.probedBy(n.now, from, p)
	n.uplink.paced = n.followers.far()
	status := n.takeProbe(p)
	status.Holdings, status.Since = n.holdings.since(status.Since, n.copies)
	n.Out.Send(from, &message.Message{Status: &status})
	n.followers.repeat(n.now, follower)
	n.followers.release(n.now)
}

// AnswerUnchanged stands in for Receive with the commonest probe of all: one over
// a LAN from a follower that has nothing to learn. It returns the reply that
// Receive would send, allocates nothing, and leaves Due as it is. Any other probe
// it declines, to no effect.
func (n *Node) AnswerUnchanged(now roster.Time, from message.Addr, p message.Probe) (_ message.Status, ok bool) {
	if p.Incarnation != n.Incarnation || p.Version != n.holdings.version || p.Trip.Far() || len(p.Read) > 0 ||
		now < n.hostNow || now.Sub(n.hostNow) > queuedFor || n.uplink.paced || n.gossip.Due() != roster.Never {
		return message.Status{}, false
	}
	follower := n.followers.find(from)
	if follower == nil || len(follower.tail) > 0 || len(n.followers.held) > 0 {
		return message.Status{}, false
	}
	n.advance(now)
	follower.probed, follower.trip = n.now, p.Trip
	return n.takeProbe(&p), true
}

// takeProbe notes the control center's time, and returns the reply but for its holdings.
func (n *Node) takeProbe(p *message.Probe) message.Status {
	if p.Now != 0 {
		n.skew = p.Now.Sub(n.now) | 1
	}
	status := message.Status{Round: p.Round, Incarnation: n.Incarnation, Version: n.holdings.version, Trouble: n.trouble(), Now: n.hostNow}
	if p.Incarnation == n.Incarnation {
		status.Since = p.Version
	}
	return status
}

func (n *Node) changed() { n.holdings.version++ }

func (n *Node) trouble() message.Trouble {
	switch {
	case len(n.unsynced) > 0 && n.now.Sub(n.unsynced[0].began) > stallLimit:
		return message.DiskStalled
	case n.radio.lost(n.now):
		return message.RadioQuiet
	case n.backed.lost(n.now):
		return message.NoBackup
	}
	return message.Well
}

// answerInquiry signs only what the node can stand by. A refusal proves
// nothing against it; a statement made from a short log would.
func (n *Node) answerInquiry(from message.Addr, q *signedlog.Inquiry) {
	answer := &message.Answer{ID: q.ID}
	defer n.Out.Send(from, &message.Message{Answer: answer})
	c := n.copyOf(signedlog.Log{Subregion: q.Subregion})
	if c == nil {
		return
	}
	if leave := c.Outlived(q); leave != nil {
		n.Out.Send(from, &message.Message{Horizon: leave})
		return
	}
	if !c.Agrees(q, n.Incarnation) {
		return
	}
	horizon, _ := c.Horizon()
	if rows, ok := c.Rows(q); ok {
		s := signedlog.Statement{Node: n.Index, Incarnation: n.Incarnation, Horizon: horizon.Time, Inquiry: *q, Rows: rows}
		answer.Statement = s.Sign(n.Keys.Signer)
	}
}
