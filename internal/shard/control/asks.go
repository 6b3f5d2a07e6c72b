package control

import (
	"iter"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A message between processes costs far more than an ask or a reply in it. So a follower
// asks its leader about many nodes at once, and a leader replies about many at once. Neither holds
// anything back while the other is idle, and under load each sends about once in a timer's grain.
// So what a follower costs its leader is bounded, however many queries it has.
//
// This only delays asks and replies. Each keeps its own serial, and package fresh judges it alone.

// heldAsks is a follower's side.
type heldAsks struct {
	// leaders has one for each peer that has ever been asked.
	leaders []*askedLeader
}

type askedLeader struct {
	peer *peer
	// nodes are due a probe. It is made only as the message goes, so that it serves all the queries until then.
	nodes []*storageNode
	// openAt is a timer's grain after the last message for which a query waits, or 0 once the leader has replied.
	openAt steady.Time
	made   []message.Ask
}

func (h *heldAsks) of(p *peer) *askedLeader {
	i := slices.IndexFunc(h.leaders, func(l *askedLeader) bool { return l.peer == p })
	if i < 0 {
		i, h.leaders = len(h.leaders), append(h.leaders, &askedLeader{peer: p})
	}
	return h.leaders[i]
}

// hold keeps a node until its leader may be asked again.
func (h *heldAsks) hold(node *storageNode) {
	l := h.of(node.leader)
	l.nodes = append(l.nodes, node)
}

func (h *heldAsks) answered(p *peer) { h.of(p).openAt = 0 }

func (h *heldAsks) due() steady.Time {
	due := steady.Never
	for _, l := range h.leaders {
		if len(l.nodes) > 0 {
			due = min(due, l.openAt)
		}
	}
	return due
}

// release yields the nodes that need be held no longer. One may have another leader by now, or none.
func (h *heldAsks) release(now steady.Time) iter.Seq[*storageNode] {
	return func(yield func(*storageNode) bool) {
		for _, l := range h.leaders {
			for now >= l.openAt && len(l.nodes) > 0 {
				last := len(l.nodes) - 1
				node := l.nodes[last]
				if l.nodes = l.nodes[:last]; !yield(node) {
					return
				}
			}
		}
	}
}

// add puts an ask in a leader's next message. The caller then calls send.
func (h *heldAsks) add(p *peer, a message.Ask) {
	l := h.of(p)
	l.made = append(l.made, a)
}

func (h *heldAsks) send(out message.Sender, now steady.Time) {
	for _, l := range h.leaders {
		if len(l.made) == 0 {
			continue
		}
		if slices.ContainsFunc(l.made, func(a message.Ask) bool { return !a.Lazy }) {
			l.openAt = now.Add(timerGrain)
		}
		out.Send(l.peer.addr, &message.Message{Asks: slices.Clone(l.made)})
		l.made = l.made[:0]
	}
}

// heldReplies is a leader's side.
type heldReplies struct {
	// byFollower goes by the index of a control process.
	byFollower [][]message.Reply
	// since is when the oldest was made, or 0.
	since steady.Time
}

func (h *heldReplies) hold(now steady.Time, follower int, r message.Reply) {
	for len(h.byFollower) <= follower {
		h.byFollower = append(h.byFollower, nil)
	}
	h.byFollower[follower] = append(h.byFollower[follower], r)
	if h.since == 0 {
		h.since = now
	}
}

func (h *heldReplies) due() steady.Time {
	if h.since == 0 {
		return steady.Never
	}
	return h.since.Add(timerGrain)
}

// send gives a reply with holdings a message of its own, since a captured node chooses how long they are.
func (h *heldReplies) send(out message.Sender) {
	if h.since == 0 {
		return
	}
	h.since = 0
	for follower, held := range h.byFollower {
		to, short := message.ControlAddr(follower), held[:0]
		for _, r := range held {
			if r.Whole {
				out.Send(to, &message.Message{Replies: []message.Reply{r}})
			} else {
				short = append(short, r)
			}
		}
		if len(short) > 0 {
			out.Send(to, &message.Message{Replies: slices.Clone(short)})
		}
		clear(held)
		h.byFollower[follower] = held[:0]
	}
}

// TakeAsks returns how many probes each other replica's queries have wanted of this process since the last call.
func (n *Node) TakeAsks() (asks []int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.peers.all {
		if p.owned == n.layout.owned {
			asks, p.asks = append(asks, p.asks), 0
		}
	}
	return asks
}
