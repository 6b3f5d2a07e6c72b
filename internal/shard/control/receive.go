package control

import (
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/link"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/budget"
)

// handle acts on a letter, under the lock. m is its message, or what the door has left of that.
func (n *Node) handle(l *letter, m *message.Message) {
	outcome := signedlog.Orphan
	if !l.session.ended {
		outcome = n.dispatch(l, m)
	}
	if mayEndWait(m) {
		n.changes.announce()
	}
	if sub := n.forwarder.pushedTo(l); sub != nil {
		ration := sub.holders[0].data.Ration
		if l.stage == pushForwarded && !outcome.Held() {
			ration.Spend(n.clock.Steady(), catchup.Cost(m.Push)) // it will be fetched from a backup, which has no ration
		}
		n.forwarder.taken(l, outcome, ration.Left(n.clock.Steady()) && n.intake.mayShow(l.peer, l.node))
	}
}

// dispatch hands a message to the part that it is for. If it is a primary's new batch, it returns what became of that.
func (n *Node) dispatch(l *letter, m *message.Message) signedlog.Outcome {
	p, node := l.peer, l.node
	if n.Asleep() {
		n.hearAsleep(l, m)
		return signedlog.Refused
	}
	if p == nil && node == nil { // such a link carries only digests
		n.carried.Receive(l.from, m)
		return signedlog.Refused
	}
	n.ledger.Expect(l.checked)
	defer n.ledger.Expect(nil)
	if p != nil {
		p.heard(n.clock.Steady())
	}
	if node != nil {
		n.stranding.heardNode()
	}
	current := n.screen(l.from, m)
	switch {
	case node == nil:
		n.receiveFromPeer(p, m, current)
	case m.Fetch != nil:
		n.serveFetch(p, node, *m.Fetch, current)
	case current && m.Push != nil:
		return n.intake.takePush(p, node, m.Push, l.stage)
	case current && n.forwarder.passReply(l.cameAt, l):
	case current, m.Vitals != nil:
		n.receiveFromNode(p, node, m)
	case p == nil && n.gossip.HearsOneNode(n.clock.Steady()):
		n.overhear(node, m)
	}
	return signedlog.Refused
}

func causeOf(m *message.Message) budget.Cause {
	switch {
	case m.Push != nil || m.Batches != nil:
		return budget.Batches
	case m.SegmentReply != nil:
		return budget.Segments
	}
	return budget.Messages
}

// receiveFromPeer takes another control process's message. Only readings need the revisions to be current.
func (n *Node) receiveFromPeer(p *peer, m *message.Message, current bool) {
	n.meetOnceAwake(p, m)
	switch {
	case m.Leading != nil:
		n.peers.hear(p, *m.Leading)
	case m.AskTime != nil:
		n.peers.tellTime(p, *m.AskTime)
	case m.Time != nil:
		n.peers.takeTime(p, *m.Time)
	case m.Edition != 0:
		p.edition = m.Edition
	case m.Asks != nil && current:
		n.links.takeAsks(p, m.Asks)
	case m.Replies != nil && current:
		n.links.takeReplies(p, m.Replies)
	case m.Push != nil:
		n.sharer.takePush(p, m.Push)
	case m.Offer != nil:
		n.sharer.takeOffer(p, m.Offer)
	case m.Fetch != nil:
		n.sharer.serve(p, *m.Fetch)
	case m.Batches != nil && !m.Batches.Fetch.Log.Office && (!current || n.clock.Checking()):
		n.sharer.takeBatches(p, catchup.Decline(m.Batches.Fetch, message.NotYet))
	case m.Batches != nil:
		n.sharer.takeBatches(p, m.Batches)
	case m.Stored != nil && !n.LeavesWith(p.addr.Index) && !n.sharesMachine(p) && n.duty.mayConfirm():
		n.office.Kept(p.addr, m.Stored)
	case m.Horizon != nil:
		n.history.TakeHorizon(m.Horizon)
	case m.SegmentRequest != nil:
		n.history.Catalog().Serve(p.addr, m.SegmentRequest)
	case m.SegmentReply != nil:
		n.history.Catalog().Take(n.clock.Steady(), p.addr, m.SegmentReply)
	case m.Copies != nil:
		n.history.Catalog().TakeCopies(n.clock.Steady(), p.addr, m.Copies)
	case m.Audited != nil:
		n.auditor.TakeAudited(m.Audited)
	case m.Denied != nil:
		n.auditor.TakePeersDenied(m.Denied)
	default:
		n.carried.Receive(p.addr, m)
	}
}

// receiveFromNode takes a storage node's message, which has come through its leader unless that is nil.
func (n *Node) receiveFromNode(leader *peer, node *storageNode, m *message.Message) {
	relayed := leader != nil
	// What goes to the peers unchecked, ahead of their probes' replies, must fit one packet.
	shared := func(s int) {
		if !relayed && len(message.Encode(m)) <= link.MaxPacket {
			n.peers.tell(s, node.relay(m))
		}
	}
	switch {
	case m.Status != nil && !relayed:
		if !n.peers.gauge.Answered(n.clock.Steady(), node.addr.Index, m.Status.Serial) {
			n.links.takeStatus(node, m.Status)
		}
	case m.Batches != nil:
		n.intake.takeBatches(leader, node, m.Batches)
	case m.Stored != nil && m.Stored.Log.Office:
		if shared(m.Stored.Log.Subregion); n.duty.mayConfirm() {
			n.office.Stored(node, m.Stored)
		}
	case m.Answer != nil:
		n.auditor.TakeAnswer(node, m.Answer)
	case m.SegmentReply != nil:
		n.history.Catalog().Take(n.clock.Steady(), node.addr, m.SegmentReply)
	case m.Horizon != nil && !n.intake.doubts(node, m.Horizon):
		n.history.TakeHorizon(m.Horizon)
	case m.Carried != nil:
		n.takeCarried(node, m.Carried)
	case m.Rolls != nil:
		n.takeRolls(node, m.Rolls)
	case m.Remind != nil && relayed:
		n.follower.remind(leader, node, m.Remind)
	case m.Vitals != nil:
		shared(node.addr.Index)
		n.watcher.TakeVitals(node.addr, *m.Vitals)
	}
}

// serveFetch answers a storage node, or else a peer that wants what that node claims to hold.
// A peer is never told that there is nothing: only the node's own word can refute its claim.
func (n *Node) serveFetch(p *peer, node *storageNode, f message.Fetch, current bool) {
	source, _ := node.source(f.Log)
	now, reply := n.clock.Steady(), catchup.Decline(f, message.NotYet)
	switch {
	case source == nil && p == nil:
		return
	case source == nil, p != nil && catchup.Skips(source.Archive, f):
		reply.Declined = message.AskHolder
	case p != nil && !f.Log.Office && n.peers.spares(p):
	case current && p != nil && f.Tips && f.OlderThan == 0:
		n.Out.Send(p.addr, node.relay(&message.Message{Batches: source.ServeClaim(f)}))
		return
	case current && (p != nil || node.served.Left(now)):
		reply = catchup.Serve(source.Archive, f)
	}
	if p == nil {
		node.served.Spend(now, catchup.ServeCost(reply))
		n.Out.Send(node.addr, &message.Message{Batches: reply})
		return
	}
	if reply.Declined == message.Served && len(reply.Batches) == 0 && !f.Tips {
		reply.Declined = message.AskHolder
		if source.Credible() && node.led() {
			reply.Declined = message.NotYet
		}
	}
	n.Out.Send(p.addr, node.relay(&message.Message{Batches: reply}))
}

// Connected implements message.Node.
func (n *Node) Connected(now roster.Time, who message.Addr) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.gossip.Connected(n.clock.Steady(), who); n.Asleep() {
		n.duty.linkAsleep(who, true)
	} else {
		n.meet(who)
	}
	if p := n.peers.find(who); p != nil {
		p.mayDoze = n.Plan.IsStandby(who.Index)
	}
}

// meet begins to deal with a process whose link has come up.
func (n *Node) meet(who message.Addr) {
	n.carried.Connected(who)
	if node := n.layout.find(who); node != nil {
		n.links.connected(node)
	} else if p := n.peers.find(who); p != nil {
		if edition := n.Plan.Edition(); edition > 0 {
			n.Out.Send(who, &message.Message{Edition: edition})
		}
		n.sharer.connected(p)
		n.comparer.connected(p)
		n.history.Catalog().PeerReconnected(who)
		n.shareVitals(p)
	}
}

// Disconnected implements message.Node.
func (n *Node) Disconnected(now roster.Time, who message.Addr) {
	n.TakeFresh(now) // its last words are lost only if the process is far behind
	n.lock(now)
	defer n.mu.Unlock()
	n.mail.endSession(who)
	if n.Asleep() {
		n.duty.linkAsleep(who, false)
	} else if node := n.layout.find(who); node != nil {
		n.links.broken(node)
	} else if p := n.peers.find(who); p != nil {
		n.peers.hear(p, message.Leading{})
	}
}
