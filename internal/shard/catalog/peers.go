package catalog

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// Only a node's leader lists, checks and refills its copies, apart from a draft, which its maker
// delivers. Whoever finds something out tells its peers. They may miss that, so each also asks the
// leader about the copies that it does not know to be proven. A new leader goes on from what it has learnt.

func (c *Catalog) peersFor(it *item) []message.Addr { return c.list(it.ID.Subregion).peers }

// share tells the peers of some of one node's copies.
func (c *Catalog) share(copies ...held) {
	l := copies[0].link
	m := &message.Copies{Node: l.node.Index, Incarnation: l.incarnation, IDs: idsOf(copies)}
	var peers []message.Addr
	for _, h := range copies {
		m.States = append(m.States, uint8(h.state))
		for _, p := range c.peersFor(h.item) {
			if !slices.Contains(peers, p) {
				peers = append(peers, p)
			}
		}
	}
	for _, p := range peers {
		c.Out.Send(p, &message.Message{Copies: m})
	}
}

// shareReview tells the peers how far the round has got, so that the next leader goes on from there.
func (c *Catalog) shareReview(h held) {
	for _, p := range c.peersFor(h.item) {
		c.Out.Send(p, &message.Message{Copies: &message.Copies{Node: h.link.node.Index, Incarnation: h.link.incarnation, IDs: []segment.ID{h.ID}, Reviewed: true}})
	}
}

// poll asks the node's leader about the next page of copies that are not known to be proven.
func (c *Catalog) poll(l *link) {
	if l.Leader == nil || !l.Working {
		return
	}
	page := l.newest(segment.MaxListed, unproven.of, l.polled)
	if l.polled = nil; len(page) == segment.MaxListed {
		l.polled = page[len(page)-1].item
	}
	if len(page) > 0 {
		c.Out.Send(*l.Leader, &message.Message{Copies: &message.Copies{Node: l.node.Index, Incarnation: l.incarnation, IDs: idsOf(page)}})
	}
}

// TakeCopies answers a peer's question about a node's copies, or takes its word for them.
// What another start of the node has shown counts for nothing.
func (c *Catalog) TakeCopies(now steady.Time, from message.Addr, m *message.Copies) {
	l := c.links[m.Node]
	if l == nil || l.incarnation != m.Incarnation {
		return
	}
	answer, learnt := message.Copies{Node: m.Node, Incarnation: m.Incarnation}, false
	for i, id := range m.IDs {
		switch h, found := l.find(id); {
		case !found:
		case m.Reviewed:
			if !l.led() {
				l.reviewed = h.item
			}
		case m.States == nil && h.state != unasked:
			answer.IDs, answer.States = append(answer.IDs, id), append(answer.States, uint8(h.state))
		case i < len(m.States) && (h.state != proven || copyState(m.States[i]) == lacking):
			learnt = c.note(now, h, copyState(m.States[i])) || learnt
		}
	}
	if answer.IDs != nil {
		c.Out.Send(from, &message.Message{Copies: &answer})
	}
	if learnt && len(m.IDs) == segment.MaxListed {
		c.poll(l) // there may be thousands more
	}
}

func (l *link) find(id segment.ID) (_ held, found bool) {
	for _, h := range l.holds {
		if it := h.list.find(id); it != nil {
			return l.held(h, it), true
		}
	}
	return held{}, false
}

// Serve answers a peer that wants a segment.
func (c *Catalog) Serve(peer message.Addr, q *segment.Request) {
	c.Out.Send(peer, &message.Message{SegmentReply: segment.NewHolder(c.Store).Serve(&segment.Request{Serial: q.Serial, Get: q.Get})})
}
