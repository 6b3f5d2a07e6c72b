package control

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"

	"example.com/levee/internal/clock"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// A query may rely only on a reply to a probe that was sent after the query
// arrived. Probes are numbered, and one serves every query that came before
// it, so their rate can be capped however many queries there are.

// maxProbes may await one node's reply.
const maxProbes = 8

// prober sends the probes that queries ask for, and decides which nodes are down.
type prober struct {
	out      peer.Sender
	log      *slog.Logger
	clock    *timekeeping
	deadline *deadline
	nodes    []*storageNode

	// round numbers the probes. It starts at random, so that a reply meant for
	// an earlier incarnation matches nothing.
	round uint64
	queue []*storageNode
	pace  pacer
	// isolated is set while most of the nodes are down.
	isolated atomic.Bool
}

// probing is the prober's record of one storage node.
type probing struct {
	unanswered []sentProbe
	// wanted is set while a query needs a probe that has not been sent.
	wanted, queued bool
}

type sentProbe struct {
	round uint64
	at    network.Time
}

func (p *prober) want(node *storageNode) {
	if node.down {
		return
	}
	node.probing.wanted = true
	if !node.probing.queued && len(node.probing.unanswered) < maxProbes {
		node.probing.queued, p.queue = true, append(p.queue, node)
	}
}

func (p *prober) sendWanted() {
	if len(p.queue) == 0 || p.clock.Now() < p.pace.due() {
		return
	}
	volley := p.queue
	if p.clock.Now() < p.pace.calmAt() && len(volley) > volleySize {
		ahead := func(node *storageNode) uint { return uint(node.addr.Index - p.pace.next) } // those behind wrap round
		slices.SortFunc(volley, func(a, b *storageNode) int { return cmp.Compare(ahead(a), ahead(b)) })
		volley = volley[:volleySize]
		p.pace.next = volley[volleySize-1].addr.Index + 1
	}
	first := p.round + 1
	for _, node := range volley {
		node.probing.queued = false
		if node.probing.wanted {
			p.probe(node)
		}
	}
	p.queue = slices.Delete(p.queue, 0, len(volley))
	if p.round >= first {
		p.pace.sent(p.clock.Now(), first, p.round)
	}
}

func (p *prober) probe(node *storageNode) {
	p.round++
	if node.down && len(node.probing.unanswered) >= maxProbes {
		node.probing.unanswered = slices.Delete(node.probing.unanswered, 0, 1)
	}
	node.probing.unanswered = append(node.probing.unanswered, sentProbe{p.round, p.clock.Now()})
	node.probing.wanted = false
	p.deadline.watch(p.clock.Now())
	probe := &peer.Probe{Round: p.round, Incarnation: node.incarnation, Version: node.version}
	if p.clock.Verdict() == clock.InStep {
		probe.Now = p.clock.Now()
	}
	p.out.Send(node.addr, &peer.Message{Probe: probe})
}

// countDown decides whether the process is on the smaller side of a partition.
func (p *prober) countDown() {
	lead := 0 // of the nodes that are down over those that are up
	for _, node := range p.nodes {
		switch {
		case len(node.holders) == 0:
		case node.down:
			lead++
		default:
			lead--
		}
	}
	p.isolated.Store(lead > 0)
}

// nextRound returns the first round that can be sent from now on.
func (p *prober) nextRound() uint64 { return p.round + 1 }

// asked counts a query about so many subregions, and sends the probes that are wanted.
func (p *prober) asked(subregions int) {
	p.pace.asked(p.clock.Now(), subregions)
	p.sendWanted()
}

func (p *prober) due() network.Time {
	if len(p.queue) == 0 {
		return network.Never
	}
	return p.pace.due()
}

// beat is due for each node once a heartbeat.
func (p *prober) beat(node *storageNode) {
	if len(node.holders) > 0 && (node.down || len(node.probing.unanswered) < maxProbes) {
		p.probe(node)
	}
}

func (p *probing) find(round uint64) int {
	return slices.IndexFunc(p.unanswered, func(sent sentProbe) bool { return sent.round == round })
}

// sentAt returns when a probe was sent, if its reply is still awaited.
func (p *prober) sentAt(node *storageNode, round uint64) (_ network.Time, awaited bool) {
	if i := node.probing.find(round); i >= 0 {
		return node.probing.unanswered[i].at, true
	}
	return 0, false
}

// answered takes the reply to an awaited probe, and reports whether it shows that a node is no longer down.
func (p *prober) answered(node *storageNode, round uint64) (revived bool) {
	i := node.probing.find(round)
	revived = node.down && p.clock.Now().Sub(node.probing.unanswered[i].at) < p.deadline.length
	node.probing.unanswered = slices.Delete(node.probing.unanswered, 0, i+1)
	p.pace.answered(p.clock.Now(), round)
	if revived {
		node.down = false
		p.countDown()
		p.log.Info("storage node is answering", "node", node.addr.Index)
	}
	return revived
}

// followUp sends the probe that a reply has made room for.
func (p *prober) followUp(node *storageNode) {
	switch {
	case node.down && len(node.probing.unanswered) == 0:
		p.probe(node) // it is alive, so see at once whether it is still slow
	case node.probing.wanted:
		p.want(node)
		p.sendWanted()
	}
}

func (p *prober) overdue(node *storageNode) bool {
	return !node.down && len(node.probing.unanswered) > 0 && p.deadline.passed(p.clock.Now(), node.probing.unanswered[0].at)
}

func (p *prober) giveUp(node *storageNode) {
	node.down, node.probing.wanted = true, false
	p.countDown()
	p.log.Warn("storage node is not answering", "node", node.addr.Index)
}
