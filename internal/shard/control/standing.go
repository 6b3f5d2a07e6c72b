package control

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/paths"
	"example.com/levee/internal/shard/view"
)

// A replica whose site is slow, narrow, lossy or starved must be no worse than a dead one. So nobody waits
// for a peer that delivers late. That peer finds the others late too, and if it also turned to its own links, each
// storage node would send everything twice. So it follows them all the same if its own links are the worse, and
// sends its clients to them. It is then limping.
//
// A second leader costs both replicas CPU. So one takes the lead only from a peer that is worse off: lateness that its own shortage
// of CPU can explain is not held against that peer. Leading is what makes a process short, so a replica that has lately been
// as short is no better off, however well it does as a follower.

// strainFading takes a part in so many off a strain at each heartbeat, and so half in 22 s.
const strainFading = 32

// excuse returns how much of a peer's grace this process would need too, if it led.
func (ps *peers) excuse(p *peer) time.Duration { return min(ps.me.strain, p.last.Grace) }

// sharedStrain returns how much of this process's grace every replica would need too, if it led.
func (ps *peers) sharedStrain() time.Duration {
	shared := ps.probes.deadline.LastingGrace()
	for _, p := range ps.all {
		if ps.isReplica(p) && p.said.Nodes != nil {
			shared = min(shared, p.strain)
		}
	}
	return shared
}

// outpaced reports whether the process has lately been short of CPU, and a replica far less so. That one may have read further in the logs.
func (ps *peers) outpaced() bool {
	return ps.me.strain > ps.probes.deadline.Length/2 &&
		slices.ContainsFunc(ps.all, func(p *peer) bool { return ps.isReplica(p) && 2*p.strain < ps.me.strain })
}

func (ps *peers) isReplica(p *peer) bool { return p.owned == ps.me.owned }

// heardWithin returns the replicas that have been heard within so long.
func (ps *peers) heardWithin(d time.Duration) []*peer {
	return slices.DeleteFunc(slices.Clone(ps.all), func(p *peer) bool { return !ps.isReplica(p) || ps.clock.Steady().Sub(p.heardAt) >= d })
}

// shuns reports whether a peer counts as dead, for the choice of leaders. A process that has yet to catch up
// keeps no query waiting, and may be delaying the peer's words by its own fetches. So it needs more of a reason.
func (ps *peers) shuns(p *peer) bool {
	return p.wayBeyondOwn.Late && !ps.limping.Load() && (ps.me.said.Ready || paths.Better(ps.gauge.OwnLinks, p.last.Links))
}

// spares reports whether a peer is to be sent no readings for now, so that words and records still get through.
func (ps *peers) spares(p *peer) bool { return p.way.Clogged(ps.clock.Steady()) && ps.shuns(p) }

// silenceLimit returns after how long a silence a peer leads nothing.
func (ps *peers) silenceLimit(p *peer) time.Duration {
	if ps.limping.Load() {
		return steady.Stall
	}
	return silentAfter + ps.rest(p) + max(ps.probes.deadline.Slack, ps.excuse(p)/2)
}

func (ps *peers) rest(p *peer) time.Duration {
	if ps.isReplica(p) {
		return 0
	}
	return paths.Rest
}

func (p *peer) sound() bool { return p.last.Ready && !p.last.Links.Poor }

// reviewPaths must be called once a heartbeat.
func (ps *peers) reviewPaths() {
	now := ps.clock.Steady()
	ps.me.strain -= ps.me.strain / strainFading
	for _, p := range ps.all {
		p.strain -= p.strain / strainFading
	}
	var replicas []paths.Replica
	for _, p := range ps.heardWithin(steady.Seldom) {
		replicas = append(replicas, paths.Replica{OwnLinks: p.last.Links, Late: p.way.Late, Prompt: p.way.Prompt(now), Queued: p.way.Queued(now)})
		if silence := now.Sub(p.heardAt); silence > heartbeat/2 && silence < steady.Lapse {
			ps.gauge.Doubt(now) // a lossy link can hold up every word for seconds
		}
	}
	wasPoor := ps.gauge.Poor
	if ps.gauge.Review(now, replicas) {
		for _, sub := range paths.Panel(ps.layout.ownedSubregions()) {
			node := sub.holders[0].node
			probe := message.Probe{Serial: node.probing.Stale(uint16(now.Sub(steady.Start) / heartbeat)), Version: node.version, Standby: true}
			ps.gauge.Sent(node.addr.Index, probe.Serial)
			ps.out.Send(node.addr, &message.Message{Probe: &probe})
		}
	}
	for _, p := range ps.all {
		if wasPoor && !ps.gauge.Poor && p.way.Prompt(now) {
			p.way, p.wayBeyondOwn = paths.Way{}, paths.Way{} // its lateness was this process's own
		}
	}
	sound := slices.DeleteFunc(ps.heardWithin(steady.Stall), func(p *peer) bool { return !p.sound() })
	limping := ps.gauge.Poor && len(sound) > 0 && !slices.ContainsFunc(sound, func(p *peer) bool { return !p.way.Late })
	if ps.limping.Swap(limping) != limping {
		ps.probes.log.Warn("this process's standing has changed", "limping", limping, "probes take", ps.gauge.Wait)
	}
	ps.choose()
}

// knownToBePoor reports whether the process is limping, or was until it lost its replica a moment ago.
// It leaves the alarms about storage to that one.
func (ps *peers) knownToBePoor() bool {
	return ps.gauge.Poor && slices.ContainsFunc(ps.heardWithin(steady.Seldom), func(p *peer) bool { return p.way.Troubled(ps.clock.Steady()) && p.sound() })
}

// mayBePoor allows for a link so narrow that the replica's measurement has yet to cross it, or has only just.
// A small shard's few samples are slow to settle it, so it is enough that this process's probes take a quarter longer.
func (ps *peers) mayBePoor() bool {
	return ps.knownToBePoor() ||
		slices.ContainsFunc(ps.heardWithin(steady.Seldom), func(p *peer) bool {
			slower := ps.gauge.Wait > p.last.Links.Wait*5/4
			return p.way.Late && p.sound() && (slower || min(p.last.Links.Samples, ps.gauge.Samples) == 0 || paths.Better(p.last.Links, ps.gauge.OwnLinks))
		})
}

// limps reports whether another control process is a replica that this one knows to be limping.
func (ps *peers) limps(index int) bool {
	return !ps.gauge.Poor && slices.ContainsFunc(ps.heardWithin(steady.Seldom), func(p *peer) bool {
		return p.addr.Index == index && p.way.Late && p.last.Links.Poor
	})
}

func (h host) KnownToBePoor() bool { return h.n.peers.knownToBePoor() }
func (h host) MayBePoor() bool     { return h.n.peers.mayBePoor() }

func (h host) SeenBetter(s int) bool {
	return slices.ContainsFunc(h.n.peers.heardWithin(view.DownAfter), func(p *peer) bool {
		return p.way.Troubled(h.n.clock.Steady()) && p.sound() && p.names(p.last.Nodes, s) && p.last.Links.Wait < h.n.peers.gauge.Wait
	})
}

func (h host) LostInView(s int) bool {
	return h.n.startup.lostInView(h.n.layout.subregion(s).holders[0].node)
}

func (h host) ReplicaReachesNodes() bool {
	return slices.ContainsFunc(h.n.peers.heardWithin(view.SettleAfter), func(p *peer) bool {
		reached := 0
		for _, b := range p.last.Nodes {
			reached += bits.OnesCount8(b)
		}
		return 2*reached >= p.owned.Len()
	})
}

func (h host) HearsNoReplica() bool {
	return h.n.Plan.Replicas > 1 && len(h.n.peers.heardWithin(view.SettleAfter)) == 0
}

func (h host) ReplicaWatched(d time.Duration) bool {
	return slices.ContainsFunc(h.n.peers.heardWithin(view.SettleAfter), func(p *peer) bool { return p.last.Watched >= d })
}

func (h host) SeemsLossy() bool {
	untroubled := func(p *peer) bool { return !p.way.Troubled(h.n.clock.Steady()) }
	return h.n.links.loss.Heavy() && h.n.Plan.Replicas > 1 && !slices.ContainsFunc(h.n.peers.heardWithin(heartbeat), untroubled)
}

func (h host) LimpsAt(index int) (site string) {
	if !h.n.peers.limps(index) {
		return ""
	}
	if h.n.MachineOf != nil {
		site = h.n.MachineOf(message.ControlAddr(index))
	}
	return cmp.Or(site, fmt.Sprint("site ", h.n.Plan.Rank(index)))
}

// Limping reports whether all that reaches the process is late, while a replica is better off. Clients should ask that one.
func (n *Node) Limping() bool { return n.peers.limping.Load() }

// MayLimp reports whether a replica may have better links, though that need not be settled yet.
func (n *Node) MayLimp() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.peers.heardWithin(steady.Stall), func(p *peer) bool { return p.sound() && n.peers.gauge.MayBeWorse(p.last.Links, n.RoundTrip()) })
}

// OthersLimp reports whether the process has replicas, and knows them all to be limping. However little
// of its storage it reaches, a client then gains nothing by asking them.
func (n *Node) OthersLimp() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	replicas := n.Plan.ReplicasOf(n.Plan.Serves(n.Index))
	return len(replicas) > 1 && !slices.ContainsFunc(replicas, func(c int) bool { return c != n.Index && !n.peers.limps(c) })
}

// Led counts the storage nodes that the process deals with by its own links.
func (n *Node) Led() (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, node := range n.layout.holding() {
		if node.led() {
			count++
		}
	}
	return count
}
