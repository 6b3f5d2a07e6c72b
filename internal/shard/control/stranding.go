package control

import (
	"slices"
	"sync/atomic"

	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/paths"
)

// stranding knows whether the process reaches no replica and no storage node. It must know
// by the time that it gives up the first node, long before most are down: the queries that
// this releases are unavailable here, and would not be at another replica.
//
// It decides no label, only whether a client is sent elsewhere.
type stranding struct {
	clock   *timekeeping
	layout  *layout
	peers   *peers
	startup *startup

	// heardAt is when anything last came from a storage node, by any way.
	heardAt steady.Time
	// repliedAt is when a probe was last answered, by any way.
	repliedAt steady.Time
	// deaf is set if a node has been given up since, while others that were asked were silent too.
	deaf bool
	// foundAt is when the process was last found to be stranded.
	foundAt steady.Time
	// stranded lasts until it has caught up again. It is read without the lock.
	stranded atomic.Bool
	// falteredAt is when a node was last given up while a replica that may have better links was late, or had just fallen silent.
	// faltering is set for a Lapse after that. It is read without the lock.
	falteredAt steady.Time
	faltering  atomic.Bool
	// hamperedAt is when the process was last stranded, faltering, limping, outpaced or without most of its nodes.
	hamperedAt steady.Time
}

func (st *stranding) heardNode() { st.heardAt, st.deaf = st.clock.Steady(), false }

// gaveUp takes the news that a node is down.
func (st *stranding) gaveUp() {
	unanswered := func(node *storageNode) bool {
		return !node.down && node.probing.sentAt >= st.heardAt && node.probing.Awaited() > 0
	}
	// This is a guess, so it is made only where there is a replica to turn to.
	st.deaf = st.deaf || st.clock.Steady().Sub(st.heardAt) >= silentAfter &&
		slices.ContainsFunc(st.layout.nodes, unanswered) && slices.ContainsFunc(st.peers.all, st.peers.isReplica)
	now := st.clock.Steady()
	turning := func(p *peer) bool {
		unheard := p.said.Nodes == nil || p.last.Clock.Echo == 0 // by this process, or this process by it
		return p.sound() && !paths.Better(st.peers.gauge.OwnLinks, p.last.Links) && (unheard || p.way.Troubled(now))
	}
	if slices.ContainsFunc(st.peers.heardWithin(steady.Lapse), turning) {
		st.falteredAt = now
	}
	st.review()
}

// mute reports whether the process hears a replica that does not hear it. That
// one says that it leads a node, and yet neither it nor any other has been answered for.
func (st *stranding) mute() bool {
	now := st.clock.Steady()
	return slices.ContainsFunc(st.layout.nodes, func(node *storageNode) bool {
		return node.down && node.leader != nil && st.peers.isReplica(node.leader) &&
			now.Sub(max(st.repliedAt, node.routedAt)) >= node.allowed()+st.peers.probes.deadline.Length
	})
}

// review must also be called once a beat.
func (st *stranding) review() {
	now := st.clock.Steady()
	st.faltering.Store(st.falteredAt != 0 && now.Sub(st.falteredAt) < steady.Lapse)
	if st.stranded.Load() || st.faltering.Load() || st.peers.limping.Load() || st.peers.probes.isolated.Load() || st.peers.outpaced() {
		st.hamperedAt = now
	}
	speaks := func(p *peer) bool { return st.peers.isReplica(p) && now.Sub(p.heardAt) < silentAfter }
	answers := func(node *storageNode) bool { return len(node.holders) > 0 && !node.down }
	if (st.deaf || !slices.ContainsFunc(st.layout.nodes, answers)) && !slices.ContainsFunc(st.peers.all, speaks) || st.mute() {
		st.foundAt = now
		st.stranded.Store(true)
		return
	}
	// A node that is down is probed again within a heartbeat.
	if since := now.Sub(st.foundAt); since > stragglerWait || since > 2*heartbeat && !st.startup.rejoining.Load() {
		st.stranded.Store(false)
	}
}

// Stranded reports whether the process reaches no replica and no storage node, or has yet to catch up after that.
func (n *Node) Stranded() bool { return n.stranding.stranded.Load() }

// Faltering reports whether a node that the process has just given up may be sound, and the process's own link have turned poor.
func (n *Node) Faltering() bool { return n.stranding.faltering.Load() }

// Alone reports whether it hears no storage node and no control process of any shard, so that not even carried readings reach it.
func (n *Node) Alone() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !slices.ContainsFunc(n.layout.nodes, func(node *storageNode) bool { return len(node.holders) > 0 && !node.down }) &&
		!slices.ContainsFunc(n.peers.all, func(p *peer) bool { return n.clock.Steady().Sub(p.heardAt) < heartbeat })
}

// Unlinked returns those of its storage nodes that have no link to this process itself, though it may answer for them
// through a replica, and whether that is most of them.
func (n *Node) Unlinked() (unlinked []int, most bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	nodes := n.layout.holding()
	for _, node := range nodes {
		if node.disconnected || node.connectedIn == 0 {
			unlinked = append(unlinked, node.addr.Index)
		}
	}
	return unlinked, 2*len(unlinked) > len(nodes)
}
