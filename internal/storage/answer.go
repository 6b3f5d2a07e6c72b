package storage

import (
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// answerProbe touches no disk, so that a busy node still answers at once.
func (n *Node) answerProbe(from message.Addr, p *message.Probe) {
	if p.Now != 0 {
		n.takeTime(p.Now)
	}
	n.holdings.probed(n.now, p.Version)
	if n.reply == nil || !n.OutKeepsNothing {
		n.reply = &message.Message{Status: new(message.Status)}
	}
	status := n.reply.Status
	*status = message.Status{Serial: p.Serial, Version: n.holdings.version, Trouble: n.trouble(), Now: n.hostNow}
	if status.Holdings, status.Whole = n.holdings.since(p.Version, n.describe); status.Whole {
		status.Incarnation, status.Chain = n.Incarnation, n.chain
	}
	n.Out.Send(from, n.reply)
	n.noteProbe(from)
	if !p.Standby {
		n.probedBy(from)
	}
}

func (n *Node) trouble() message.Trouble {
	switch {
	case len(n.unsynced) > 0 && n.now.Sub(n.unsynced[0].began) > steady.Stall:
		return message.DiskStalled
	case n.radio.lost(n.now):
		return message.RadioQuiet
	case n.lacksBackups():
		return message.NoBackup
	}
	return message.Well
}

func (n *Node) lacksBackups() bool {
	return n.unconfirmed != 0 && n.now.Sub(n.unconfirmed) > steady.Stall
}

// answerInquiry signs only what the node can stand by. A refusal proves
// nothing against it; a statement made from a short log would.
func (n *Node) answerInquiry(from message.Addr, m *message.Inquiry) {
	q := &m.Inquiry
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
	if !c.Agrees(q, n.chain) {
		return
	}
	horizon, _ := c.Horizon()
	rows, ok := c.Rows(q)
	if !ok {
		return
	}
	s := signedlog.Statement{Node: n.Index, Incarnation: n.chain, Horizon: horizon.Time, Inquiry: *q, Rows: rows}
	if signed := s.Sign(n.Keys.Signer); rows.Digest() == m.Expect {
		answer.Abridged = s.Abridge(signed)
	} else {
		answer.Statement = signed
	}
}
