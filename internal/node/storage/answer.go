package storage

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// answerProbe touches no disk, so that a busy node still answers at once.
func (n *Node) answerProbe(from message.Addr, p *message.Probe) {
	if p.Now != 0 {
		n.skew = p.Now.Sub(n.now) | 1
	}
	n.uplink.hear(n.now, p)
	follower := n.followers.probedBy(n.now, from, p)
	n.uplink.paced = n.followers.far()
	status := &message.Status{Round: p.Round, Incarnation: n.Incarnation, Version: n.holdings.version, Trouble: n.trouble(), Now: n.hostNow}
	if p.Incarnation == n.Incarnation {
		status.Since = p.Version
	}
	status.Holdings, status.Since = n.holdings.since(status.Since, n.copies)
	n.Out.Send(from, &message.Message{Status: status})
	n.followers.repeat(n.now, follower)
	n.followers.release(n.now)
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
