package control

import (
	"slices"
	"time"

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

// crowded reports whether a backhaul's queue has grown so that long transfers should pause.
func (node *storageNode) crowded() bool {
	m := &node.probing.meter
	return node.far() && m.latest > node.trip()+m.trip().Slack()
}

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

func (n *Node) takeStatus(node *storageNode, s *message.Status) {
	sent, awaited := n.probes.sentAt(node, s.Round)
	restarted := s.Incarnation != node.incarnation
	if !awaited || restarted && s.Since != 0 {
		return
	}
	n.compareClock(node, sent, s.Now)
	sent, _ = n.probes.sentAt(node, s.Round) // the clock may have leapt
	revived := n.probes.answered(node, s.Round)
	node.faltered = node.faltered || restarted || s.Trouble != message.Well
	if revived {
		node.probing.wanted = slices.ContainsFunc(node.holders, func(h *holder) bool { return len(h.sub.waiting) > 0 })
	}
	// A far node that was only late still has the requests, and their replies are in its queue.
	if restarted || revived && (!node.far() || node.disconnected) {
		node.disconnected = false
		n.forgetRequests(node)
	}
	if restarted {
		n.catalog.Restarted(node.addr.Index)
	}
	if restarted && n.owned.Contains(node.addr.Index) {
		// Its disk may be another one, so what it signed for before proves nothing.
		n.subregion(node.addr.Index).audit.reaudit(n.Plan.Start)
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
		n.catchUp(h)
		n.settle(h.sub)
	}
	n.probes.followUp(node)
}

// forgetRequests drops what a broken link or a restart may have lost.
func (n *Node) forgetRequests(node *storageNode) {
	for _, h := range node.holders {
		h.data.Reset()
		h.office.Reset()
	}
	n.inquiries.fail(func(q *inquiry) bool { return q.node == node })
}

// Disconnected tells the process that its link to a storage node is broken,
// so that no query has to wait to find out.
func (n *Node) Disconnected(now roster.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.reached.Contains(index) {
		n.node(index).disconnected = true
		n.markDown(n.node(index))
	}
}

func (n *Node) markDown(node *storageNode) {
	if node.down {
		return
	}
	n.probes.giveUp(node)
	node.faltered = true
	for _, h := range node.holders {
		n.settle(h.sub)
	}
}

// passDeadlines stops queries waiting for nodes that are late.
func (n *Node) passDeadlines() {
	if !n.deadline.review(n.now) {
		return
	}
	for _, node := range n.nodes {
		if n.probes.overdue(node) {
			n.markDown(node)
		}
		for _, h := range node.holders {
			if n.follower.beginsToLag(h) {
				n.settle(h.sub)
			}
		}
	}
}

// RoundTrip returns the longest of the round trips to the process's storage nodes.
func (n *Node) RoundTrip() time.Duration { return time.Duration(n.probes.longest.Load()) }

// patience returns how long the slowest storage node gets to reply.
func (n *Node) patience() time.Duration { return n.Plan.Deadline + n.RoundTrip() }
