package control

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/paths"
)

// One probe serves every query that came before it, at any replica, so probes
// can be spaced out however many queries there are. A probe or its reply may be
// lost, and there is no time to find out: while a query waits, further probes
// follow, and the reply to any of them will do.
const (
	// Probes go usualSpacing and an eighth of the round trip apart. That trades a query's
	// wait against bytes: at this pace they are a third of a node's traffic.
	usualSpacing = 95 * time.Millisecond
	// leastRepeat is how soon a probe is repeated on the quickest link.
	leastRepeat = 20 * time.Millisecond
	// timerGrain lets the probes that are due at about one time share a pass over the nodes.
	timerGrain = 2 * time.Millisecond
)

// self is who asks, for this process's own queries.
const self = -1

// prober sends the probes that queries ask for, and decides which nodes are down.
type prober struct {
	out      message.Sender
	log      *slog.Logger
	clock    *timekeeping
	deadline *paths.Deadline
	nodes    []*storageNode

	// round is that of the latest query.
	round fresh.Round
	// arrivals are the queries that have come since sendQueued last ran.
	arrivals fresh.Arrivals[*PendingQuery]
	// gathering has the wide ones that wait for each other.
	gathering fresh.Gathering[*PendingQuery]
	// queue is the nodes whose probes are due, and wait for the pacer.
	queue []*storageNode
	pace  pacer
	// asks has those that wait to go to their leaders instead, and replies what waits to go to followers.
	asks    heldAsks
	replies heldReplies
	// nextAt is no later than the time at which any other node's is due.
	nextAt steady.Time

	// isolated is set while most of the nodes are down.
	isolated atomic.Bool
	// longest is the longest round trip to a node.
	longest atomic.Int64
}

// probing is the prober's record of one storage node.
type probing struct {
	fresh.Probes
	// trip is the link's round trip: the quickest of late, or else what the node's leader has measured. It is
	// a heartbeat at most, which bounds what a captured node gains by being slow on purpose.
	trip     time.Duration
	quickest steady.Least
	// sentAt is when the last probe went, wholeAt when to ask for all the holdings again, and timeAt when to tell the time.
	sentAt, wholeAt, timeAt steady.Time
	queued, catchingUp      bool
}

// spacing is none on a link that answers within a timer's grain.
func (p *probing) spacing() time.Duration {
	if p.trip == 0 {
		return usualSpacing
	}
	return min(max(2*p.trip-timerGrain, 0), usualSpacing+p.trip/8)
}

// backOff is the least time to the next repeat. On a quick link, a node that has missed two probes is more likely to be
// waiting for a core than to have lost both. So are the others on its machine, and each further probe makes them all later.
func (p *probing) backOff() time.Duration {
	if p.WaitingSince() == 0 {
		return leastRepeat
	}
	return min(max(p.sentAt.Sub(p.WaitingSince()), leastRepeat), usualSpacing/2)
}

// allowed returns how long a reply may take, with jitter and the link's queue, before the deadline begins to run.
func (p *probing) allowed() time.Duration {
	return min(paths.Allowance(p.trip, p.catchingUp), heartbeat)
}

// allowed adds the grace of the node's leader. One that is short of CPU holds up all that it passes on, and the node is not to blame for that.
func (node *storageNode) allowed() time.Duration {
	if node.leader == nil {
		return node.probing.allowed()
	}
	return node.probing.allowed() + node.leader.last.Grace
}

// expected returns when a reply could have come to the probes that a query needs, or Never.
//
// A leader gives a silent node up after half the deadline. Each other process then has the rest of
// it to try for itself, so none calls a node down only because its leader has lost it. A node can
// make its leader change at will, so changes add only so much to one wait.
func (p *prober) expected(node *storageNode) steady.Time {
	since, allowed := node.probing.WaitingSince(), node.allowed()
	if since == 0 {
		return steady.Never
	}
	rerouted := min(node.routedAt.Add(-p.deadline.Length/2), since.Add(allowed+p.deadline.Length+node.formerGrace))
	if node.leader != nil {
		since = since.Add(p.deadline.Length)
	}
	return max(since, rerouted).Add(allowed)
}

// doubts reports whether a reply that a query needs is half the deadline late, beyond the slack or a given excuse.
func (p *prober) doubts(node *storageNode, excuse time.Duration) bool {
	return p.clock.Steady().Sub(p.expected(node)) >= p.deadline.Length/2+max(p.deadline.Slack, excuse)
}

// dueAt returns when the node's next probe should go. On a machine that is short of CPU a reply
// is late, not lost, and more probes would make it later. So the tries are spread over the grace.
func (p *prober) dueAt(node *storageNode) steady.Time {
	if node.probing.Awaited() == 0 {
		return p.usuallyDueAt(node)
	}
	return max(p.usuallyDueAt(node), node.probing.sentAt.Add(p.deadline.Slack/2))
}

func (p *prober) usuallyDueAt(node *storageNode) steady.Time {
	probing := &node.probing
	spacing := probing.spacing()
	repeat, lost, most := max(spacing, probing.backOff()), probing.allowed()+p.deadline.Length/2, probeBurst
	if node.leader != nil {
		// The way to a leader is free and loses nothing, and the leader repeats its own.
		spacing, repeat, most = spacing/probeBurst, lost, most*probeBurst
	}
	// Once a reply is late, few more tries fit before the node is given up, so they go twice as often.
	hasty := steady.Never
	if node.leader == nil && probing.trip != 0 {
		hasty = max(p.expected(node), probing.sentAt.Add(max(repeat/2, probing.backOff())))
	}
	switch {
	case node.down:
	case probing.Wanted() && (spacing > 0 || probing.Awaited() < most): // beyond that, only repeats are sent
		return min(probing.sentAt.Add(spacing), hasty)
	case probing.Wanted(), probing.WaitingSince() != 0:
		return min(probing.sentAt.Add(repeat), hasty)
	case probing.Awaited() > 0 && node.leader == nil:
		return probing.sentAt.Add(lost) // nobody waits for this one, so there is time to see whether it is lost
	}
	return steady.Never
}

// nextRound returns a round that only probes sent from now on can serve.
func (p *prober) nextRound() fresh.Round {
	p.round++
	return p.round
}

// want asks for a probe of the node, for this process. The caller then calls sendQueued.
func (p *prober) want(node *storageNode) { p.ask(node, fresh.Ask{Who: self, Urgent: true}) }

func (p *prober) ask(node *storageNode, a fresh.Ask) {
	if !node.down {
		node.probing.Ask(a)
		p.schedule(node)
	}
}

func (p *prober) schedule(node *storageNode) {
	if node.probing.queued {
		return
	}
	switch at := p.dueAt(node); {
	case at > p.clock.Steady():
		p.nextAt = min(p.nextAt, at)
	case node.leader != nil:
		node.probing.queued = true
		p.asks.hold(node)
	default:
		node.probing.queued, p.queue = true, append(p.queue, node)
	}
}

// sendQueued admits the queries that have come, and sends what is due. While a probe is
// held back it will run again within a timer's grain, so no query need take the lock for that.
func (p *prober) sendQueued() {
	for more := true; more; more = !p.arrivals.Attend(len(p.queue) > 0 || p.asks.due() != steady.Never) {
		for _, t := range p.arrivals.Take() {
			if t.crowded {
				p.gathering.Keep(p.clock.Steady(), p.clock.Now(), t)
			} else if !t.gathers() || !p.gathering.Hold(p.clock.Steady(), p.clock.Now(), t, t.isNational()) {
				t.admit()
			}
		}
		if now := p.clock.Steady(); now >= p.gathering.Due() {
			p.pace.pause(now) // so that the other replicas can add their own
			p.admitGathered()
		}
		p.sendDue()
	}
}

func (p *prober) admitGathered() {
	for _, t := range p.gathering.Release() {
		t.admit()
	}
}

// sendDue sends all that has waited long enough: probes, asks and replies.
func (p *prober) sendDue() {
	now := p.clock.Steady()
	for node := range p.asks.release(now) {
		p.sendIfDue(node, now)
	}
	for len(p.queue) > 0 && now >= p.pace.due() {
		p.sendBurst()
	}
	p.asks.send(p.out, now)
	if now >= p.replies.due() || len(p.queue) == 0 && p.pace.idle(now) {
		p.replies.send(p.out)
	}
}

// sendIfDue takes a node out of its queue, and probes it if that is due by a given time.
func (p *prober) sendIfDue(node *storageNode, by steady.Time) (sent bool) {
	node.probing.queued = false
	if sent = p.dueAt(node) <= by; sent {
		p.probeAgain(node)
	}
	p.nextAt = min(p.nextAt, p.dueAt(node))
	return sent
}

func (p *prober) sendBurst() {
	now, burst := p.clock.Steady(), p.queue
	if len(burst) > probeBurst {
		ahead := func(node *storageNode) uint { return uint(node.addr.Index - p.pace.next) } // those behind wrap round
		slices.SortFunc(burst, func(a, b *storageNode) int { return cmp.Compare(ahead(a), ahead(b)) })
		burst = burst[:probeBurst]
		p.pace.next = burst[probeBurst-1].addr.Index + 1
	}
	for _, node := range burst {
		if p.sendIfDue(node, now) {
			p.pace.sent(now, node.addr.Index)
		}
	}
	p.queue = slices.Delete(p.queue, 0, len(burst))
}

func (p *prober) due() steady.Time {
	due := min(p.nextAt, p.asks.due(), p.replies.due(), p.gathering.Due())
	if len(p.queue) == 0 {
		return due
	}
	return min(due, p.pace.due())
}

func (p *prober) tick() {
	p.sendQueued()
	now := p.clock.Steady()
	if now < p.nextAt {
		return
	}
	p.nextAt = steady.Never
	for _, node := range p.nodes {
		if !node.probing.queued {
			p.sendIfDue(node, now.Add(timerGrain))
		}
	}
	p.asks.send(p.out, now)
}

// beat must be called for each node once a heartbeat.
func (p *prober) beat(node *storageNode) {
	idle := node.probing.Awaited() == 0 && p.clock.Steady().Sub(node.probing.sentAt) >= heartbeat/2
	if len(node.holders) > 0 && (node.down || node.leader != nil || idle) {
		p.probe(node)
	}
}

// keepAlive must be called at each beat. A process that is short of CPU has few heartbeats. A node that went
// without a probe for a Lapse would count itself cut off, and its sensors would turn to the backups.
func (p *prober) keepAlive() {
	if p.deadline.Slack == 0 {
		return
	}
	for _, node := range p.nodes {
		if len(node.holders) > 0 && node.led() && p.clock.Steady().Sub(node.probing.sentAt) >= steady.Lapse/2 {
			p.probe(node)
		}
	}
}

// probeAgain makes a probe that is due. If that is because a heartbeat's was lost, the deadline begins to run.
func (p *prober) probeAgain(node *storageNode) {
	if !node.probing.Wanted() && node.probing.WaitingSince() == 0 {
		node.probing.Ask(fresh.Ask{Who: self, Urgent: true})
	}
	p.makeProbe(node, false)
}

// hurry lets a probe that is due pass those that wait for their turn. The caller then calls sendQueued.
func (p *prober) hurry(node *storageNode) {
	if p.dueAt(node) <= p.clock.Steady() {
		p.makeProbe(node, true)
	}
}

// probe sends one at once.
func (p *prober) probe(node *storageNode) {
	p.makeProbe(node, false)
	p.asks.send(p.out, p.clock.Steady())
}

// makeProbe sends a probe to the node, or else adds it to the next message for the node's leader.
func (p *prober) makeProbe(node *storageNode, hurried bool) {
	now, probing, inStep := p.clock.Steady(), &node.probing, p.clock.Verdict() == clock.InStep
	probe := message.Probe{Serial: probing.Send(now, p.nextRound()), Version: node.version}
	probe.Standby, probe.Hurried = node.standby, hurried && node.leader != nil
	probe.Lazy = inStep && !node.down && node.replied != 0 && probing.WaitingSince() == 0
	// A node that is late may have stopped with its clock, and only the time can tell it so.
	// A slow time that it shares would have it pass over its neighbours' reports, as dated ahead.
	if inStep && p.clock.Witnessed() && node.leader == nil && (now >= probing.timeAt || node.down || p.doubts(node, 0)) {
		probe.Now, probing.timeAt = p.clock.Date(), now.Add(heartbeat)
	}
	// Without a whole reply now and then, a lie about a chain that never moves again would outlast the liar's capture.
	if now >= probing.wholeAt {
		probe.Version, probing.wholeAt = 0, now.Add(steady.Seldom)
		node.recount = &recount{probe.Serial, node.version, node.holdings}
	}
	if node.recount != nil && node.leader != nil {
		probe.Version = 0 // a leader answers only the last of the asks that one probe serves
	}
	probing.sentAt = now
	for _, h := range node.holders {
		h.sub.asked = false
	}
	p.deadline.Watch(p.expected(node))
	p.nextAt = min(p.nextAt, p.dueAt(node))
	if node.standby && node.leader == nil && now < node.triesAt {
		return // it counts as lost
	}
	node.triesAt = now.Add(steady.Lapse)
	if node.leader != nil {
		p.asks.add(node.leader, message.Ask{Node: node.addr.Index, Probe: probe})
	} else {
		p.out.Send(node.addr, &message.Message{Probe: new(probe)})
	}
}

// answered takes the time that a reply took, and the round trip that a leader has added to it, if any.
// It reports whether the reply shows that a node is no longer down.
func (p *prober) answered(node *storageNode, took, relayed time.Duration) (revived bool) {
	probing := &node.probing
	if relayed == 0 {
		probing.quickest.Add(p.clock.Steady(), took, steady.Stall)
	}
	probing.trip = min(max(cmp.Or(relayed, probing.quickest.Value()), time.Microsecond), heartbeat)
	p.deadline.Watch(p.expected(node))
	if relayed == 0 && took > max(probing.allowed(), p.deadline.Length/2) {
		node.crowdedAt = p.clock.Steady()
	}
	p.pace.answered(node.addr.Index)
	revived = node.down && took < node.allowed()+p.deadline.Length
	if revived {
		node.down = false
		node.publishRoute()
		p.countDown()
		p.log.Info("storage node is answering", "node", node.addr.Index)
	}
	return revived
}

// followUp schedules the next probe of a node that has replied. The caller then calls sendQueued.
func (p *prober) followUp(node *storageNode) {
	if node.down && node.probing.Awaited() == 0 {
		p.probe(node) // it is alive, so see at once whether it is still slow
	}
	p.schedule(node)
}

func (p *prober) overdue(node *storageNode) bool {
	return p.deadline.Passed(p.clock.Steady(), p.expected(node))
}

func (p *prober) giveUp(node *storageNode) {
	node.down = true
	node.publishRoute()
	node.probing.GiveUp()
	p.countDown()
	p.log.Warn("storage node is not answering", "node", node.addr.Index)
}

// countDown decides whether the process is on the smaller side of a partition.
func (p *prober) countDown() {
	lead := 0 // of the nodes that are down over those that are up
	for _, node := range p.nodes {
		switch {
		case len(node.holders) == 0, p.clock.Now() < node.added:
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
		longest = max(longest, node.probing.trip)
	}
	p.longest.Store(int64(longest))
}

// roundTrip returns the longest of the round trips to the storage nodes. It needs no lock.
func (p *prober) roundTrip() time.Duration { return time.Duration(p.longest.Load()) }

// patience returns how long the slowest storage node gets to reply.
func (p *prober) patience() time.Duration { return p.deadline.Length + p.roundTrip() }
