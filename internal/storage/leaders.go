package storage

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Whichever control process probes the node leads it, and passes on what the
// node sends. They settle that among themselves. If two lead at once, as when
// they cannot reach each other, that costs bytes and nothing else.

type leader struct {
	addr  message.Addr
	until steady.Time
}

// probedBy makes a process a leader for a Lapse, and one that leads probes each second. It sends a new leader the latest
// carried digests, and the batches that await confirmation, since the last one may have lost them. A leader that was only
// slow to probe has those batches in its queue already.
func (n *Node) probedBy(from message.Addr) {
	n.leaders = slices.DeleteFunc(n.leaders, func(l leader) bool { return n.now >= l.until })
	if i := slices.IndexFunc(n.leaders, func(l leader) bool { return l.addr == from }); i >= 0 {
		n.leaders[i].until, n.carried.probed = n.now.Add(steady.Lapse), n.now
		return
	}
	n.leaders, n.upkeep.due = append(n.leaders, leader{from, n.now.Add(steady.Lapse)}), 0
	n.endOutage()
	n.carried.doubtLink()
	n.carried.probed = n.now
	n.hopeAt = n.now
	for _, f := range n.flights {
		if !slices.Contains(f.sentTo, from) {
			f.sentTo = append(f.sentTo, from)
			n.Out.Send(from, &message.Message{Push: f.batch})
		}
	}
}

// tellLeaders sends a message to each of them, and returns them. The latest is told even if its probes have stopped:
// a short break in the link then loses nothing, and without a link nothing is sent.
func (n *Node) tellLeaders(m *message.Message) (told []message.Addr) {
	cutOff := n.cutOff()
	for _, l := range n.leaders {
		if n.now < l.until || cutOff {
			n.Out.Send(l.addr, m)
			told = append(told, l.addr)
		}
	}
	return told
}

// cutOff reports whether no control process has probed lately. A node that has just started gives them time to.
func (n *Node) cutOff() bool {
	return n.now.Sub(steady.Start) >= steady.Lapse && !slices.ContainsFunc(n.leaders, func(l leader) bool { return n.now < l.until })
}

// Connected implements message.Node.
func (n *Node) Connected(now roster.Time, peer message.Addr) {
	n.Disconnected(now, peer)
	n.gossip.Connected(n.now, peer)
}

// Disconnected implements message.Node.
func (n *Node) Disconnected(now roster.Time, peer message.Addr) {
	n.advance(now)
	n.leaders = slices.DeleteFunc(n.leaders, func(l leader) bool { return l.addr == peer })
	for _, f := range n.flights {
		f.sentTo = slices.DeleteFunc(f.sentTo, func(told message.Addr) bool { return told == peer })
	}
	for _, c := range n.copies {
		delete(c.sources, peer)
	}
}
