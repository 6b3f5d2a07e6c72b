package control

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/paths"
)

// Each thing should cross a node's backhaul once. So one process of its shard
// leads the node: it alone probes it, and passes on to its peers what the node
// sends. Every process tells its peers which nodes are answering it. For each
// node it follows the first peer that says so and is not late, and if none does it leads.
//
// This needs no agreement. A reply is fresh whoever carried it, and logs merge
// by union, so two leaders at once, or a change of leader, cost only bytes and CPU.
const (
	tellEvery = 50 * time.Millisecond
	// A peer that has been silent for silentAfter leads nothing. Clients leave a silent process a
	// little later, and must find that its replica has taken over.
	silentAfter = 2*tellEvery + tellEvery/2
	// If every process took on a node that is late, their probes, batches and fetches would keep
	// a narrow link full, and the node late. So only the first few of its shard contend for it. The
	// others stand by: each sends it only a probe each Lapse, until one is answered in time.
	contenders = 2
)

// peer is another control process that shares storage nodes with this one.
type peer struct {
	addr            message.Addr
	owned, followed roster.Span
	// mayDoze is set for a standby from when its link comes up until it first speaks.
	mayDoze bool
	// backAt is when it was first heard after a silence.
	heardAt, backAt steady.Time
	// echo is the steady time of its latest word, by its own clock, or 0 if it is silent.
	// That came at echoAt.
	echo, echoAt steady.Time
	// timeAsked is when it was asked the time, until it has echoed that or later.
	timeAsked steady.Time
	// timeTold is when the last such question that it has answered was sent, and levelAt the last at which it had the same records as this process.
	// levelButPostsAt is the same, whatever each had of instruments' readings.
	timeTold, levelAt, levelButPostsAt steady.Time
	// began is when it started, by this process's steady time.
	began steady.Time
	// asks counts the probes that its queries have wanted since TakeAsks.
	asks int
	// edition is that of its plan.
	edition int
	// said is its latest word, or the zero Leading if it is silent. last outlasts a silence.
	said, last message.Leading
	// way times its words. wayBeyondOwn leaves out what this process's own shortage of CPU can explain.
	way, wayBeyondOwn paths.Way
	cadence           paths.Cadence
	// strain is the most grace that it has lately needed, as that fades. It outlasts the lead that caused it.
	strain time.Duration
	// spared is spares(), for the forwarder.
	spared atomic.Bool
	// sources are its claims to hold logs.
	sources map[signedlog.Log]*catchup.Source
}

// peers chooses each storage node's leader.
type peers struct {
	out      message.Sender
	clock    *timekeeping
	layout   *layout
	probes   *prober
	links    *links
	startup  *startup
	comparer *comparer
	// watched is the watcher's Watched.
	watched func() time.Duration
	// unread returns for how long messages have been waiting for the lock.
	unread func() time.Duration

	// relieves is the node's.
	relieves func(standby *peer) bool

	// possible is fixed, and so can be read without the lock. all leaves out the standbys that sleep.
	possible, all []*peer
	roll          rollCall
	// me is this process as they see it.
	me     peer
	tellAt steady.Time
	// No peer counts as silent before listenUntil.
	listenUntil steady.Time

	gauge paths.Gauge
	// withheld is the node's option, and withheldAt when that last said so.
	withheld   func() bool
	withheldAt steady.Time
	// limping and starved are read without the lock.
	limping, starved atomic.Bool
}

func newPeer(plan *roster.Plan, index int) *peer {
	return &peer{addr: message.ControlAddr(index), owned: plan.Owned(index), followed: plan.Followed(index), sources: map[signedlog.Log]*catchup.Source{}}
}

// find returns nil for a process that is no peer. Which they are is fixed, so it needs no lock.
func (ps *peers) find(addr message.Addr) *peer {
	if i := slices.IndexFunc(ps.possible, func(p *peer) bool { return p.addr == addr }); i >= 0 {
		return ps.possible[i]
	}
	return nil
}

// tell sends a message to the peers that follow a subregion's logs.
func (ps *peers) tell(s int, m *message.Message) {
	for _, p := range ps.all {
		if p.followed.Contains(s) {
			ps.out.Send(p.addr, m)
		}
	}
}

// tellBatches is tell for what a peer can fetch later, and so leaves out one whose way is clogged.
func (ps *peers) tellBatches(s int, m *message.Message) {
	for _, p := range ps.all {
		if p.followed.Contains(s) && !ps.spares(p) {
			ps.out.Send(p.addr, m)
		}
	}
}

// alive returns the peers that follow a subregion's logs, and are neither silent nor late.
func (ps *peers) alive(s int) (addrs []message.Addr) {
	for _, p := range ps.all {
		if p.followed.Contains(s) && p.said.Nodes != nil && !ps.shuns(p) {
			addrs = append(addrs, p.addr)
		}
	}
	return addrs
}

// answeringFor returns the peers that own a subregion.
func (ps *peers) answeringFor(sub *subregion) []*peer {
	return slices.DeleteFunc(slices.Clone(ps.all), func(p *peer) bool { return !p.owned.Contains(sub.index) })
}

func (p *peer) leads(node *storageNode) bool { return p.names(p.said.Nodes, node.addr.Index) }

func (p *peer) names(nodes []byte, s int) bool {
	bit := s - p.owned.First
	return p.owned.Contains(s) && bit/8 < len(nodes) && nodes[bit/8]>>(bit%8)&1 != 0
}

// guestOf reports whether others may be using a node's link, and do not follow this process.
func (ps *peers) guestOf(node *storageNode) bool { return len(ps.all) > 0 && !ps.me.leads(node) }

// fitter puts a process that has caught up before one that would fetch across the link what its peers have,
// then one with sound links before one with poor ones, and then one that is not starved before one that is.
func (p *peer) fitter(other *peer) bool {
	if p.said.Ready != other.said.Ready {
		return p.said.Ready
	}
	if p.said.Links.Poor != other.said.Links.Poor {
		return other.said.Links.Poor
	}
	return p.said.CPU != message.Starved && other.said.CPU == message.Starved
}

func (p *peer) precedes(other *peer) bool {
	return p.fitter(other) || !other.fitter(p) && p.addr.Index < other.addr.Index
}

// hear takes a peer's word, or this process's own, and chooses leaders anew if it has changed.
func (ps *peers) hear(from *peer, said message.Leading) {
	if from != &ps.me {
		ps.compareClock(from, said.Clock)
		ps.comparer.hear(from, said.Records, said.Clock.Echo)
	}
	wasLate := from.wayBeyondOwn.Late
	if said.Nodes != nil {
		from.last, from.strain = said, max(from.strain, said.Grace)
		from.last.Links.Wait += min(ps.probes.deadline.LastingGrace(), from.strain) // as its probes would take if it led
	}
	// An echo from before this process started is of another clock.
	if now, echo := ps.clock.Steady(), said.Clock.Echo; echo >= ps.startup.began && echo <= now {
		trip := now.Sub(echo) - min(said.Clock.Held, ps.rest(from))
		from.way.Time(now, trip)
		from.wayBeyondOwn.Time(now, trip-max(2*ps.probes.deadline.Slack, ps.excuse(from)))
	}
	asFit := from.said.Ready == said.Ready && from.said.Links.Poor == said.Links.Poor && from.said.CPU == said.CPU
	if !asFit || !slices.Equal(from.said.Nodes, said.Nodes) || from.wayBeyondOwn.Late != wasLate {
		from.said = said
		ps.choose()
	}
}

// choose gives each node its leader.
func (ps *peers) choose() {
	for _, node := range ps.layout.nodes {
		var leader *peer
		for _, p := range ps.all {
			if p.leads(node) && !ps.shuns(p) && (leader == nil || p.precedes(leader)) {
				leader = p
			}
		}
		if leader != nil && ps.me.leads(node) && leader.said.Ready && ps.me.said.Ready {
			ps.gauge.Doubt(ps.clock.Steady()) // one has had to stand in for the other
		}
		// A process does not begin to follow one that is less fit.
		if leader != nil && ps.me.precedes(leader) && (ps.me.leads(node) || ps.me.fitter(leader) && !node.down && !node.disconnected) {
			leader = nil
		}
		// One late word is reason enough to use its own link. By the time that the way counted as late, it would have given the node up.
		if leader != nil && leader.wayBeyondOwn.Slow() && !leader.fitter(&ps.me) && (ps.me.leads(node) || ps.me.said.Ready && !node.down && !node.disconnected) {
			leader = nil
		}
		if leader != node.leader && len(node.holders) > 0 {
			ps.links.reroute(node, leader)
		}
	}
}

// passesOverLeader reports whether this process uses its own link to a node that is answering a peer in time.
// Such a node is not late, so there is no contest to stand by for. Without its own probes the process would call it down.
func (ps *peers) passesOverLeader(node *storageNode) bool {
	return node.leader == nil && slices.ContainsFunc(ps.all, func(p *peer) bool { return p.leads(node) && !ps.shuns(p) })
}

// ahead counts the live processes of a node's shard that come before this one.
func (ps *peers) ahead(node *storageNode) (count int) {
	for _, p := range ps.all {
		live := ps.clock.Steady().Sub(p.heardAt) < ps.silenceLimit(p) && !ps.shuns(p)
		if s := node.addr.Index; live && p.owned.Contains(s) && (!ps.me.owned.Contains(s) || p.precedes(&ps.me)) {
			count++
		}
	}
	return count
}

func (ps *peers) due() steady.Time {
	if len(ps.all) == 0 {
		return steady.Never
	}
	due := ps.tellAt
	for _, p := range ps.all {
		if len(p.said.Nodes) > 0 {
			due = min(due, max(p.heardAt.Add(ps.silenceLimit(p)), ps.listenUntil))
		}
	}
	return due
}

func (ps *peers) tick() {
	now := ps.clock.Steady()
	if now < ps.due() {
		return
	}
	if now.Sub(ps.tellAt) > tellEvery || ps.unread() > tellEvery {
		ps.listenUntil = now.Add(tellEvery / 2) // it was held up, so their words may be waiting to be read
	}
	for _, p := range ps.all {
		if now.Sub(p.heardAt) >= ps.silenceLimit(p) && now >= ps.listenUntil {
			ps.hear(p, message.Leading{})
		}
	}
	if now >= ps.tellAt {
		ps.tellAt = now.Add(tellEvery)
		ps.announce()
	}
}

// announce tells the peers which nodes are answering this process.
func (ps *peers) announce() {
	said := message.Leading{Ready: ps.startup.ready.Load(), Nodes: make([]byte, (ps.me.owned.Len()+7)/8), Links: ps.gauge.OwnLinks, Grace: ps.probes.deadline.LastingGrace()}
	said.CPU = ps.reviewSupply()
	shared := ps.sharedStrain()
	yields := ps.probes.isolated.Load() && ps.mayBePoor() // or it would keep its narrow link too full to reach its replica again
	for _, node := range ps.layout.nodes {
		timely := node.leader == nil && node.answering && !node.down && !ps.probes.doubts(node, shared)
		if bit := node.addr.Index - ps.me.owned.First; timely && ps.me.owned.Contains(node.addr.Index) {
			said.Nodes[bit/8] |= 1 << (bit % 8)
		}
		stoodBy := node.standby
		leftToOthers := ps.ahead(node) >= node.contenders(ps.clock.Steady()) && !ps.passesOverLeader(node)
		if node.standby = !timely && (leftToOthers || yields && node.down); stoodBy && !node.standby && node.leader == nil {
			ps.probes.probe(node) // so that it sends its batches here
		}
		node.publishRoute()
	}
	ps.hear(&ps.me, said)
	said.Records, said.Watched = ps.comparer.tell(), ps.watched()
	for _, p := range ps.all {
		p.spared.Store(ps.spares(p))
		said.Relieves = p == ps.roll.own && ps.relieves(p)
		if said.Clock = ps.clock.toPeer(p); ps.isReplica(p) || p.cadence.Sends(said) {
			ps.out.Send(p.addr, &message.Message{Leading: new(said)})
		}
	}
}

// heard notes a message from a peer.
func (p *peer) heard(now steady.Time) {
	if p.heardAt == 0 || now.Sub(p.heardAt) >= heartbeat {
		p.backAt = now
	}
	p.heardAt = now
}
