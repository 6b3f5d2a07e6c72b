package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/control/catalog"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// storageNode is the link to one storage node.
type storageNode struct {
	addr    message.Addr
	holders []*holder

	// From its latest Status.
	incarnation signedlog.Incarnation
	version     uint64
	trouble     message.Trouble
	replied     uint64

	probing probing
	// down is set by the prober once a reply is overdue, until one comes in
	// time. No query waits for a node that is down.
	down bool
	// disconnected is set if its link has broken since it was last up.
	disconnected bool
	// faltered is set if it has been down, restarted or in trouble since the detector last asked.
	faltered bool

	// served rations the bytes that it may fetch.
	served catchup.Ration

	// answers sizes the pieces of an audit.
	answers           catchup.Portion
	asked, challenged int
}

func (node *storageNode) trip() time.Duration { return time.Duration(node.probing.meter.trip()) }

func (node *storageNode) far() bool { return node.probing.meter.trip().Far() }

func (node *storageNode) crowded() bool { return node.probing.meter.crowded() }

// source returns the node's claim to a log, if it is one of the log's holders.
func (node *storageNode) source(log signedlog.Log) (*catchup.Source, *holder) {
	for _, h := range node.holders {
		for _, s := range h.sources() {
			if s.Archive.Log == log {
				return s, h
			}
		}
	}
	return nil, nil
}

// links takes the storage nodes' replies to probes, and acts on those that come late or not at all.
type links struct {
	plan      *roster.Plan
	clock     *timekeeping
	layout    *layout
	catalog   *catalog.Catalog
	probes    *prober
	inquiries *inquirer
	intake    *intake
	follower  *follower
	assessor  *assessor

	deadline deadline
}

func (l *links) takeStatus(node *storageNode, s *message.Status) {
	sent, awaited := l.probes.sentAt(node, s.Round)
	restarted := s.Incarnation != node.incarnation
	if !awaited || restarted && s.Since != 0 {
		return
	}
	l.compareClock(node, sent, s.Now)
	sent, _ = l.probes.sentAt(node, s.Round) // the clock may have leapt
	revived := l.probes.answered(node, s.Round)
	node.faltered = node.faltered || restarted || s.Trouble != message.Well
	if revived {
		node.probing.wanted = slices.ContainsFunc(node.holders, func(h *holder) bool { return len(h.sub.waiting) > 0 })
	}
	// A far node that was only late still has the requests, and their replies are in its queue.
	if restarted || revived && (!node.far() || node.disconnected) {
		node.disconnected = false
		l.forgetRequests(node)
	}
	if restarted {
		l.catalog.Restarted(node.addr.Index)
	}
	if restarted && l.layout.owned.Contains(node.addr.Index) {
		// Its disk may be another one, so what it signed for before proves nothing.
		l.layout.subregion(node.addr.Index).audit.reaudit(l.plan.Start)
	}
	// Probes can overtake each other, so the reply to a later one may be the older.
	if restarted || s.Version > node.version || s.Version == node.version && s.Since == 0 {
		node.version = s.Version
		for _, h := range node.holders {
			h.claim(s)
		}
	}
	node.incarnation, node.trouble, node.replied = s.Incarnation, s.Trouble, s.Round
	for _, h := range node.holders {
		h.judged = h.owed
		if h.behindSince == 0 {
			h.behindSince = sent
		}
		h.noteReply()
		l.intake.catchUp(h)
		l.assessor.settle(h.sub)
	}
	l.probes.followUp(node)
}

// forgetRequests drops what a broken link or a restart may have lost.
func (l *links) forgetRequests(node *storageNode) {
	for _, h := range node.holders {
		h.data.Reset()
		h.office.Reset()
	}
	l.inquiries.fail(func(q *inquiry) bool { return q.node == node })
}

// Disconnected tells the process that its link to a storage node is broken,
// so that no query has to wait to find out.
func (n *Node) Disconnected(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.layout.reached.Contains(index) {
		n.links.broken(n.layout.node(index))
	}
}

func (l *links) broken(node *storageNode) {
	node.disconnected = true
	l.markDown(node)
}

func (l *links) markDown(node *storageNode) {
	if node.down {
		return
	}
	l.probes.giveUp(node)
	node.faltered = true
	for _, h := range node.holders {
		l.assessor.settle(h.sub)
	}
}

// passDeadlines stops queries waiting for nodes that are late.
func (l *links) passDeadlines() {
	if !l.deadline.review(l.clock.Now()) {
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

// compareClock takes a node's time from its reply to a probe. A verdict lets catching up go on.
func (l *links) compareClock(node *storageNode, sent, theirs roster.Time) {
	checking := l.clock.Checking()
	l.clock.learn(func() { l.clock.Compare(node.addr.Index-l.layout.reached.First, sent, theirs) })
	if checking && !l.clock.Checking() {
		for _, sub := range l.layout.subregions {
			l.intake.grown(sub)
		}
	}
}

// postpone passes on the times at which replies are due, after the clock has leapt.
func (l *links) postpone(later func(...*roster.Time)) {
	later(&l.deadline.next)
	for _, node := range l.layout.nodes {
		for _, h := range node.holders {
			later(&h.behindSince, &h.progressAt, &h.queuedAt, &h.turnAt)
		}
	}
}
