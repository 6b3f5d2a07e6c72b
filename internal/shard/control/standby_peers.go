package control

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/steady"
)

// A standby is a peer like any other while the revisions say that it is awake. Otherwise it is sent nothing but revisions, and
// is in no quorum. A replica that is cut off from storage cannot know that it still sleeps, and must then hear that from itself.

// hush is a process's way out. It lets only revisions pass to or from a standby that sleeps, and is safe for concurrent use.
type hush struct {
	node *Node
	out  message.Sender
}

func (h hush) Send(to message.Addr, m *message.Message) {
	if n := h.node; m.Revisions != nil || !n.Asleep() && !n.sleeps(to) {
		h.out.Send(to, m)
	}
}

// sleeps reports whether another process is a standby that sleeps, as far as this one knows. It needs no lock.
func (n *Node) sleeps(who message.Addr) bool {
	return who.Role == message.Control && n.Plan.IsStandby(who.Index) && !n.Revisions.State().OnStandby(n.Plan.Serves(who.Index))
}

// rollCall is what a process knows of the standbys among its peers.
type rollCall struct {
	// taken is the revisions by which peers.all was last made.
	taken *revision.State
	// own is the standby of the process's own shard, or nil if there is no such peer.
	own *peer
}

// callRoll has the peers follow the revisions. A standby that has woken is met as if its link had just come up.
func (n *Node) callRoll() {
	state := n.Revisions.State()
	if n.peers.roll.taken == state {
		return
	}
	before, first := n.peers.all, n.peers.roll.taken == nil
	n.peers.roll.taken = state
	n.peers.all = slices.DeleteFunc(slices.Clone(n.peers.possible), func(p *peer) bool { return n.sleeps(p.addr) })
	for _, p := range n.peers.possible {
		switch was, is := slices.Contains(before, p), slices.Contains(n.peers.all, p); {
		case first || was == is || n.Asleep():
		case is:
			n.meet(p.addr)
		default:
			n.peers.hear(p, message.Leading{})
			n.peers.choose()
			clear(p.sources)
		}
	}
}

// meetOnceAwake meets a standby again at its first word. One that has lost its disk on duty counts as awake, and yet drops what it is asked until it is.
func (n *Node) meetOnceAwake(p *peer, m *message.Message) {
	if p.mayDoze && m.Revisions == nil {
		p.mayDoze = false
		n.meet(p.addr)
	}
}

// watchStandby must be called once a heartbeat. It asks the shard's own for a sign of life, which also shows that this one lives.
func (n *Node) watchStandby() {
	own, now := n.peers.roll.own, n.clock.Steady()
	if own == nil {
		return
	}
	n.gossip.PollOne(now, own.addr)
	n.watcher.WatchControl(own.addr.Index, now.Sub(own.heardAt) < steady.Lapse)
}

// mayMissWaking reports whether the shard's standby may be awake though the revisions here say otherwise, and so have records
// that this process lacks. It confirms none until most storage nodes have its waking, nor within a Lapse of that waking.
func (c *comparer) mayMissWaking() bool {
	own := c.peers.roll.own
	if own == nil || slices.Contains(c.peers.all, own) {
		return false
	}
	if at := c.gossip.LevelAt(own.addr); at > c.awayAt && c.clock.Steady().Sub(at) < steady.Lapse {
		return false
	}
	nodes, heard := c.layout.holding(), 0
	for _, node := range nodes {
		if !node.down && node.replied > c.awayIn && !c.gossip.MayHaveMore(sender(node.leader, node)) {
			heard++
		}
	}
	return 2*heard < len(nodes)
}

// relieves reports whether this replica is well, and has the readings and carried digests that it can get only from its standby.
func (n *Node) relieves(p *peer) bool {
	if !n.Ready() || n.Isolated() || n.Trailing() || n.Limping() || !n.carried.Recalled(p.addr) {
		return false
	}
	return !slices.ContainsFunc(n.layout.ownedSubregions(), func(sub *subregion) bool {
		offer := p.sources[sub.data.Log]
		return sub.holders[0].node.down && (offer == nil || offer.Credible())
	})
}

// sharesMachine reports whether a peer's disk may be lost with this process's, and so cannot confirm a record with it.
// Replicas are always kept apart. A standby may have to stand beside one, where there are only two control machines.
func (n *Node) sharesMachine(p *peer) bool {
	if n.MachineOf == nil || !n.Plan.IsStandby(n.Index) && !n.Plan.IsStandby(p.addr.Index) {
		return false
	}
	machine := n.MachineOf(p.addr)
	return machine != "" && machine == n.MachineOf(message.ControlAddr(n.Index))
}
