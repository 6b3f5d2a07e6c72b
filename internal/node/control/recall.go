package control

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
)

// A carried digest is in no log. So each time that a link to a peer comes up, a process asks it for those that it may have missed.

// recallPage is about how many digests one reply brings.
const recallPage = 2048

// recall must wait until the process has read the orders, which say whether a slot is owed.
func (t *terminus) recall() {
	for _, p := range t.peers.all {
		if p.unrecalled {
			p.unrecalled = false
			t.peers.out.Send(p.addr, &message.Message{Recall: &message.Recall{Left: t.peers.me.followed}})
		}
	}
}

func (t *terminus) takeRecall(p *peer, m *message.Recall) {
	next := message.Recall{Left: m.Left, From: m.From, Reply: !m.Reply}
	if m.Reply {
		t.enter(slices.DeleteFunc(slices.Clone(m.Digests), func(d report.Digest) bool { return !t.ledger.Vouched(d) }))
		if m.Left.First > m.Left.Last {
			return
		}
	} else {
		next.Digests, next.Left, next.From = t.ledger.CarriedFrom(m.Left, m.From, recallPage)
	}
	t.peers.out.Send(p.addr, &message.Message{Recall: &next})
}
