package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/audit"
	"example.com/levee/internal/shard/catalog"
	"example.com/levee/internal/shard/fresh"
	"example.com/levee/internal/shard/paths"
)

// links takes the storage nodes' replies to probes, and acts on those that come late or not at all.
type links struct {
	plan      *roster.Plan
	out       message.Sender
	clock     *timekeeping
	layout    *layout
	catalog   *catalog.Catalog
	probes    *prober
	auditor   *audit.Auditor
	intake    *intake
	follower  *follower
	assessor  *assessor
	stranding *stranding
	changes   *changes

	deadline paths.Deadline
	loss     paths.Loss
	// served is room for the asks that a reply serves.
	served []fresh.Ask
}

// takeAsks takes a follower's probes. Each is answered from a probe that this process
// sends afterwards, so the reply is as fresh as if it had come from the node itself.
func (l *links) takeAsks(from *peer, asks []message.Ask) {
	for _, a := range asks {
		if node := l.layout.find(message.StorageAddr(a.Node)); node != nil && node.leader == nil {
			l.probes.ask(node, fresh.Ask{Who: from.addr.Index, Token: uint64(a.Serial)<<32 | uint64(a.Version), Urgent: !a.Lazy})
			if !a.Lazy {
				from.asks++
				l.probes.pace.askedAt = l.clock.Steady()
			}
			if a.Hurried {
				l.probes.hurry(node)
			}
		}
	}
	if len(asks) >= wideQuery/2 { // the follower may lead the other half
		l.probes.admitGathered()
	}
	l.probes.sendQueued()
}

// answerAsk passes on all that the node has claimed, unless the asker knows it.
func (l *links) answerAsk(node *storageNode, a fresh.Ask, theirs roster.Time) {
	s := message.Status{Serial: uint32(a.Token >> 32), Version: node.version, Trouble: node.trouble, Now: theirs, Trip: node.probing.trip}
	if s.Whole = uint32(a.Token) != node.version; s.Whole {
		s.Incarnation, s.Chain, s.Holdings = node.incarnation, node.chain, node.holdings
	}
	l.probes.replies.hold(l.clock.Steady(), a.Who, message.Reply{Node: node.addr.Index, Status: s})
}

// takeReplies takes a leader's answers to this process's asks.
func (l *links) takeReplies(from *peer, replies []message.Reply) {
	for i := range replies {
		if node := l.layout.find(message.StorageAddr(replies[i].Node)); node != nil {
			l.stranding.heardNode()
			l.takeReply(node, &replies[i].Status, true)
		}
	}
	l.probes.asks.answered(from)
	l.probes.sendQueued()
}

// takeStatus takes the node's own reply, and sends the probes that it has made room for.
func (l *links) takeStatus(node *storageNode, s *message.Status) {
	l.takeReply(node, s, false)
	l.probes.sendQueued()
}

// takeReply takes one that has come from the node, or from a leader if relayed is set.
func (l *links) takeReply(node *storageNode, s *message.Status, relayed bool) {
	if !s.Whole && node.replied == 0 {
		return
	}
	if node.takeRecount(s); !relayed {
		node.noteNamed(s)
	}
	awaited := node.probing.Awaited()
	round, sent, served, ok := node.probing.Answer(s.Serial, l.served[:0])
	if l.served = served; !ok {
		return
	}
	if !relayed && node.answering && !node.down {
		l.loss.Replied(awaited - node.probing.Awaited() - 1)
	}
	now := l.clock.Steady()
	l.stranding.repliedAt = now
	var trip time.Duration
	if relayed {
		trip = max(s.Trip, 1)
	}
	if relayed && node.leader != nil && node.leader.way.Late {
		trip += node.leader.way.Trip
	}
	l.compareClock(node, now.Sub(sent), s.Now)
	wasIsolated := l.probes.isolated.Load()
	revived := l.probes.answered(node, now.Sub(sent), trip)
	if revived && wasIsolated {
		l.noteReturn(node)
	}
	if revived && slices.ContainsFunc(node.holders, func(h *holder) bool { return len(h.sub.waiting) > 0 }) {
		l.probes.want(node)
	}
	node.answering = node.leader == nil && (node.answering || !relayed)
	sameStart := node.replied != 0 && (!s.Whole || s.Incarnation == node.incarnation)
	l.takeClaims(node, s, relayed)
	node.noteTrouble(l.plan, now, s.Trouble, sameStart)
	node.replied, node.askedAt = round, l.clock.Now().Add(sent.Sub(now))
	for _, a := range served {
		if a.Who != self {
			l.answerAsk(node, a, s.Now)
		} else {
			l.changes.announce()
		}
	}
	for _, h := range node.holders {
		h.noteReply(now, round)
		if h.data.Matched() {
			h.data.Ration.Forfeit(now)
		}
		l.intake.catchUp(h)
		l.assessor.settle(h.sub)
	}
	l.probes.followUp(node)
}

func (l *links) takeClaims(node *storageNode, s *message.Status, relayed bool) {
	restarted := s.Whole && (s.Incarnation != node.incarnation || node.replied == 0)
	if l.layout.owned.Contains(node.addr.Index) {
		l.layout.subregion(node.addr.Index).holders[0].data.Ration.Review(l.clock.Steady(), restarted, l.plan.Replicas)
	}
	if restarted {
		if node.replied != 0 {
			node.restartedAt[node.restarts%loopRestarts] = l.clock.Steady()
			node.restarts++
		}
		node.incarnation, node.faltered, node.recount = s.Incarnation, true, nil
		node.wasAway(node.replied)
		for _, h := range node.holders {
			h.data.Forget()
			h.office.Forget()
		}
		l.forgetRequests(node)
		l.catalog.Restarted(node.addr.Index, s.Incarnation)
	}
	if restarted && l.layout.owned.Contains(node.addr.Index) {
		// Its disk may be another one, so what it signed for before proves nothing.
		l.auditor.Reaudit(l.layout.subregion(node.addr.Index).view, l.plan.Start)
	}
	// Probes can overtake each other, so the reply to a later one may be the older. A leader has
	// allowed for that, and its version falls when a recount has shown a higher one to be a lie.
	switch {
	case restarted, s.Whole && (relayed || s.Version >= node.version):
		node.takeChain(s.Chain, restarted)
		node.holdings = s.Holdings
	case s.Version > node.version:
		node.holdings = catchup.Advanced(node.holdings, s.Holdings)
	default:
		return
	}
	node.version = s.Version
	for _, h := range node.holders {
		h.claim(node.holdings)
	}
}

// forgetRequests drops what a broken link or a restart may have lost.
func (l *links) forgetRequests(node *storageNode) {
	node.forgetFetches()
	l.catalog.Reconnected(node.addr.Index)
	l.auditor.FailAt(node)
}

func (node *storageNode) forgetFetches() {
	for _, h := range node.holders {
		for _, s := range h.sources() {
			s.Reset()
			s.direct, s.unlisted = false, false
		}
	}
}

// connected and broken take the news of this process's own link to a node. No query has to wait to find that out.
func (l *links) connected(node *storageNode) {
	node.disconnected, node.probing.wholeAt, node.connectedIn = false, 0, l.probes.nextRound()
	node.named = nil
	node.wasAway(node.connectedIn)
	l.forgetRequests(node)
	if node.leader == nil {
		l.probes.probe(node)
	}
}

func (l *links) broken(node *storageNode) {
	node.disconnected = true
	if node.leader == nil {
		l.markDown(node)
	}
}

// reroute has the process deal with a node through another leader, or by itself if that is nil.
func (l *links) reroute(node *storageNode, leader *peer) {
	if node.leader != nil {
		node.formerGrace = node.leader.last.Grace
	}
	node.leader, node.routedAt, node.answering = leader, l.clock.Steady(), false
	node.publishRoute()
	node.forgetFetches()
	if leader == nil && node.disconnected {
		l.markDown(node)
		return
	}
	l.probes.probe(node)
}

func (l *links) markDown(node *storageNode) {
	if node.down {
		return
	}
	l.probes.giveUp(node)
	node.wasAway(l.probes.nextRound())
	l.stranding.gaveUp()
	node.faltered = true
	for _, h := range node.holders {
		l.assessor.settle(h.sub)
	}
}

// heldUp takes the news that this process has seen no node for a while.
func (l *links) heldUp() {
	in := l.probes.nextRound()
	for _, node := range l.layout.nodes {
		node.wasAway(in)
	}
}

// passDeadlines stops queries waiting for nodes that are late.
func (l *links) passDeadlines() {
	if !l.deadline.Review(l.clock.Steady()) {
		return
	}
	for _, node := range l.layout.nodes {
		if l.probes.overdue(node) {
			l.markDown(node)
		}
		for _, h := range node.holders {
			if l.follower.beginsToLag(h) {
				l.assessor.settle(h.sub)
			}
		}
	}
}

// RoundTrip returns the longest of the round trips to the process's storage nodes.
func (n *Node) RoundTrip() time.Duration { return n.probes.roundTrip() }
