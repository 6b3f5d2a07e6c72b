package control

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// A query may rely only on a reply to a probe that was sent after the query
// arrived. Probes are numbered, and one serves every query that came before
// it, so their rate can be capped however many queries there are.
//
// A probe or its reply may be lost, and on a backhaul there is no time to find
// out. So while a query waits for a node, further probes follow at the link's
// spacing, and the reply to any of them will do. On a LAN the first is answered
// long before the second is due.
const (
	// nearProbes may await a near node's reply before only repeats are sent.
	nearProbes = 8
	// maxProbes are remembered.
	maxProbes = 32
	// Every wholeEvery a probe asks for all the holdings, or a lie about a chain
	// that never moves again would outlast the liar's capture.
	wholeEvery = 30 * time.Second
	// maxRead is how many new batches one probe names.
	maxRead = 6
	// repeatGrain lets the repeats that are due at about one time share a pass over the nodes.
	repeatGrain = 2 * time.Millisecond
)

// prober sends the probes that queries ask for, and decides which nodes are down.
type prober struct {
	out      message.Sender
	log      *slog.Logger
	clock    *timekeeping
	deadline *deadline
	nodes    []*storageNode

	// round numbers the probes. It starts at random, so that a reply meant for
	// an earlier incarnation matches nothing.
	round uint64
	// queue is the near nodes that wait for the pacer.
	queue []*storageNode
	pace  pacer
	// repeatAt is no later than the time at which any node's next repeat is due.
	repeatAt roster.Time

	// isolated is set while most of the nodes are down.
	isolated atomic.Bool
	// longest is the longest round trip to a node.
	longest atomic.Int64
}

// probing is the prober's record of one storage node.
type probing struct {
	meter tripMeter
	// unanswered are those sent since the last that was answered.
	unanswered []sentProbe
	// sentAt is when the last probe was sent, and answeredAt the last that was answered.
	sentAt, answeredAt roster.Time
	// read is the batches to name in the next probe, and told those named in the last.
	read, told []message.BatchID
	// wholeAt is when to ask for all the holdings again.
	wholeAt roster.Time
	// wanted is set while a query needs a probe that has not been sent, and queued while the
	// node is in the prober's queue.
	wanted, queued bool
	// needed is the round of the probe that queries wait for, or 0. A reply to that or a later
	// round clears it.
	needed uint64
	// since is when the oldest unanswered probe that a query needs was sent, or 0. Repeats
	// have followed without a break, so the deadline runs from then.
	since roster.Time
}

type sentProbe struct {
	round uint64
	at    roster.Time
}

func (p *probing) find(round uint64) int {
	return slices.IndexFunc(p.unanswered, func(sent sentProbe) bool { return sent.round == round })
}

// expected returns when a reply could have come to the probes that a query needs.
func (p *probing) expected() roster.Time { return p.since.Add(p.meter.allowed()) }

// noteRead remembers to tell a node on a backhaul that a batch has been read, so that it need
// not send the batch again.
func (p *probing) noteRead(b *signedlog.Batch) {
	if p.meter.trip().Far() {
		p.read = append(p.read[max(0, len(p.read)+1-maxRead):], message.IDOf(b))
	}
}

// tellRead names each batch in two probes, since one may be lost.
func (p *probing) tellRead() []message.BatchID {
	ids := slices.Concat(p.told, p.read)
	p.told, p.read = p.read, nil
	return ids
}

// repeatAt returns when the next probe must go, whatever the pacer says.
func (node *storageNode) repeatAt() roster.Time {
	switch p := &node.probing; {
	case node.down:
	case p.needed != 0, p.wanted && p.meter.trip().Far():
		return p.sentAt.Add(p.meter.spacing())
	case len(p.unanswered) > 0:
		// Nobody waits for this one, so there is time to see whether it is lost.
		return p.sentAt.Add(node.trip() + p.meter.trip().Slack())
	}
	return roster.Never
}

// nextRound returns the first round that can be sent from now on.
func (p *prober) nextRound() uint64 { return p.round + 1 }

// want asks for a probe of the node. The caller then calls asked or sendWanted.
func (p *prober) want(node *storageNode) {
	if node.down {
		return
	}
	probing := &node.probing
	probing.wanted = true
	switch {
	case probing.meter.trip().Far() && p.clock.Now() < node.repeatAt():
		p.repeatAt = min(p.repeatAt, node.repeatAt())
	case probing.meter.trip().Far():
		p.probe(node)
	case !probing.queued && len(probing.unanswered) < nearProbes:
		probing.queued, p.queue = true, append(p.queue, node)
	}
}

// asked counts a query about a given number of subregions, and sends the probes that are wanted.
func (p *prober) asked(subregions int) {
	p.pace.asked(p.clock.Now(), subregions)
	p.sendWanted()
}

func (p *prober) sendWanted() {
	for len(p.queue) > 0 && p.clock.Now() >= p.pace.due() {
		p.sendBurst()
	}
}

func (p *prober) sendBurst() {
	burst := p.queue
	if p.clock.Now() < p.pace.calmAt() && len(burst) > probeBurstSize {
		ahead := func(node *storageNode) uint { return uint(node.addr.Index - p.pace.next) } // those behind wrap round
		slices.SortFunc(burst, func(a, b *storageNode) int { return cmp.Compare(ahead(a), ahead(b)) })
		burst = burst[:probeBurstSize]
		p.pace.next = burst[probeBurstSize-1].addr.Index + 1
	}
	first := p.round + 1
	for _, node := range burst {
		node.probing.queued = false
		if node.probing.wanted {
			p.probe(node)
		}
	}
	p.queue = slices.Delete(p.queue, 0, len(burst))
	if p.round >= first {
		p.pace.sent(p.clock.Now(), first, p.round)
	}
}

func (p *prober) due() roster.Time {
	if len(p.queue) == 0 {
		return p.repeatAt
	}
	return min(p.repeatAt, p.pace.due())
}

func (p *prober) tick() {
	p.sendWanted()
	now := p.clock.Now()
	if now < p.repeatAt {
		return
	}
	p.repeatAt = roster.Never
	for _, node := range p.nodes {
		if node.repeatAt() <= now.Add(repeatGrain) {
			node.probing.wanted = node.probing.wanted || node.probing.needed == 0
			p.probe(node)
		}
		p.repeatAt = min(p.repeatAt, node.repeatAt())
	}
}

// beat must be called for each node once a heartbeat.
func (p *prober) beat(node *storageNode) {
	if len(node.holders) > 0 && (node.down || len(node.probing.unanswered) == 0) {
		p.probe(node)
	}
}

func (p *prober) probe(node *storageNode) {
	now, probing := p.clock.Now(), &node.probing
	p.round++
	probe := &message.Probe{Round: p.round, Incarnation: node.incarnation, Version: node.version, Trip: probing.meter.empty()}
	if p.clock.Verdict() == clock.InStep {
		probe.Now = now
	}
	if now >= probing.wholeAt {
		probe.Version, probing.wholeAt = 0, now.Add(wholeEvery)
	}
	if probe.Trip.Far() {
		probe.Late, probe.Read, probe.Relay = node.late(now), probing.tellRead(), node.relays(now)
	}
	if probing.wanted {
		probing.wanted, probing.needed = false, p.round
		probing.since = cmp.Or(probing.since, now)
		p.deadline.watch(probing.expected())
	}
	if len(probing.unanswered) == maxProbes {
		probing.unanswered = slices.Delete(probing.unanswered, 0, 1)
	}
	probing.unanswered, probing.sentAt = append(probing.unanswered, sentProbe{p.round, now}), now
	p.repeatAt = min(p.repeatAt, node.repeatAt())
	p.out.Send(node.addr, &message.Message{Probe: probe})
}

// late returns how much longer than the round trip the node's replies are taking.
func (node *storageNode) late(now roster.Time) time.Duration {
	p := &node.probing
	return max(p.meter.latest, now.Sub(cmp.Or(p.since, now))) - time.Duration(p.meter.empty())
}

// sentAt returns when a probe was sent, if its reply is still awaited.
func (p *prober) sentAt(node *storageNode, round uint64) (_ roster.Time, awaited bool) {
	if i := node.probing.find(round); i >= 0 {
		return node.probing.unanswered[i].at, true
	}
	return 0, false
}

// answered takes the reply to an awaited probe, and reports whether it shows that a node is no longer down.
func (p *prober) answered(node *storageNode, round uint64) (revived bool) {
	now, probing := p.clock.Now(), &node.probing
	i := probing.find(round)
	probing.answeredAt = probing.unanswered[i].at
	probing.unanswered = slices.Delete(probing.unanswered, 0, i+1)
	probing.meter.add(now, now.Sub(probing.answeredAt))
	if round >= probing.needed {
		probing.needed, probing.since = 0, 0
	} else if probing.since != 0 {
		probing.since = max(probing.since, probing.unanswered[0].at)
		p.deadline.watch(probing.expected())
	}
	p.pace.answered(round)
	revived = node.down && probing.meter.latest < max(node.trip()+p.deadline.length, probing.meter.allowed())
	if revived {
		node.down = false
		p.countDown()
		p.log.Info("storage node is answering", "node", node.addr.Index)
	}
	return revived
}

// followUp sends the probes that a reply has made room for.
func (p *prober) followUp(node *storageNode) {
	switch {
	case node.down && len(node.probing.unanswered) == 0:
		p.probe(node) // it is alive, so see at once whether it is still slow
	case node.probing.wanted:
		p.want(node)
	}
	p.sendWanted()
	p.repeatAt = min(p.repeatAt, node.repeatAt())
}

func (p *prober) overdue(node *storageNode) bool {
	return node.probing.since != 0 && p.deadline.passed(p.clock.Now(), node.probing.expected())
}

func (p *prober) giveUp(node *storageNode) {
	node.down, node.probing.wanted, node.probing.needed, node.probing.since = true, false, 0, 0
	p.countDown()
	p.log.Warn("storage node is not answering", "node", node.addr.Index)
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

// survey must be called once a heartbeat.
func (p *prober) survey() {
	var longest time.Duration
	for _, node := range p.nodes {
		longest = max(longest, node.trip())
	}
	p.longest.Store(int64(longest))
}

// postpone passes on every time that the prober keeps, after the clock has leapt.
func (p *prober) postpone(later func(...*roster.Time)) {
	for _, node := range p.nodes {
		probing := &node.probing
		later(&probing.sentAt, &probing.since)
		for i := range probing.unanswered {
			later(&probing.unanswered[i].at)
		}
	}
}

// roundTrip returns the longest of the round trips to the storage nodes. It needs no lock.
func (p *prober) roundTrip() time.Duration { return time.Duration(p.longest.Load()) }

// patience returns how long the slowest storage node gets to reply.
func (p *prober) patience() time.Duration { return p.deadline.length + p.roundTrip() }
