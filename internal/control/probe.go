package control

import (
	"cmp"
	"slices"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/clock"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/replica"
)

// A query may rely only on a reply to a probe that was sent after the query
// arrived. Probes are numbered, and one serves every query that came before
// it, so their rate can be capped however many queries there are.

// maxProbes may await one node's reply.
const maxProbes = 8

// storageNode is the link to one storage node.
type storageNode struct {
	addr    peer.Addr
	holders []*holder

	// From its latest Status.
	incarnation archive.Incarnation
	version     uint64
	trouble     peer.Trouble
	replied     uint64

	unanswered []sentProbe
	// wanted is set while a query needs a probe that has not been sent.
	wanted, queued bool
	// down is set once a reply is overdue, until one comes in time. No query
	// waits for a node that is down.
	down bool
	// faltered is set if it has been down, restarted or in trouble since the detector last asked.
	faltered bool

	// served rations the bytes that it may fetch.
	served replica.Ration

	asked, challenged int
	// awaited counts its unanswered inquiries.
	awaited int
}

type sentProbe struct {
	round uint64
	at    network.Time
}

// source returns the node's claim to a log, if it is one of the log's holders.
func (node *storageNode) source(log archive.Log) (*replica.Source, *holder) {
	for _, h := range node.holders {
		for _, s := range h.sources() {
			if s.Archive.Log == log {
				return s, h
			}
		}
	}
	return nil, nil
}

// prober sends the probes that queries ask for.
type prober struct {
	queue []*storageNode
	pace  pacer
	// overdueAt is no later than the first deadline of a probe or a catch-up.
	overdueAt network.Time
	// excused is set once overdueAt has been put off, which happens only once.
	excused bool
}

func (p *prober) probesDue() network.Time {
	if len(p.queue) == 0 {
		return p.overdueAt
	}
	return min(p.overdueAt, p.pace.due())
}

func (n *Node) want(node *storageNode) {
	if node.down {
		return
	}
	node.wanted = true
	if !node.queued && len(node.unanswered) < maxProbes {
		node.queued, n.queue = true, append(n.queue, node)
	}
}

func (n *Node) sendWanted() {
	if len(n.queue) == 0 || n.now < n.pace.due() {
		return
	}
	volley := n.queue
	if n.now < n.pace.calmAt() && len(volley) > volleySize {
		ahead := func(node *storageNode) uint { return uint(node.addr.Index - n.pace.next) } // those behind wrap round
		slices.SortFunc(volley, func(a, b *storageNode) int { return cmp.Compare(ahead(a), ahead(b)) })
		volley = volley[:volleySize]
		n.pace.next = volley[volleySize-1].addr.Index + 1
	}
	first := n.serial + 1
	for _, node := range volley {
		if node.queued = false; node.wanted {
			n.probe(node)
		}
	}
	if n.queue = slices.Delete(n.queue, 0, len(volley)); n.serial >= first {
		n.pace.sent(n.now, first, n.serial)
	}
}

func (n *Node) probe(node *storageNode) {
	n.serial++
	if node.down && len(node.unanswered) >= maxProbes {
		node.unanswered = slices.Delete(node.unanswered, 0, 1)
	}
	node.unanswered = append(node.unanswered, sentProbe{n.serial, n.now})
	node.wanted = false
	n.watchDeadline(n.now)
	probe := &peer.Probe{Round: n.serial, Incarnation: node.incarnation, Version: node.version}
	if n.clock.Verdict() == clock.InStep {
		probe.Now = n.now
	}
	n.Out.Send(node.addr, &peer.Message{Probe: probe})
}

func (n *Node) watchDeadline(since network.Time) {
	n.overdueAt = min(n.overdueAt, since.Add(n.Plan.Deadline))
}

func (n *Node) takeStatus(node *storageNode, s *peer.Status) {
	i := slices.IndexFunc(node.unanswered, func(p sentProbe) bool { return p.round == s.Round })
	if i < 0 {
		return
	}
	n.pace.answered(n.now, s.Round)
	n.compareClock(node, node.unanswered[i].at, s.Now)
	sent := node.unanswered[i].at
	node.unanswered = slices.Delete(node.unanswered, 0, i+1)
	restarted := s.Incarnation != node.incarnation
	node.faltered = node.faltered || restarted || s.Trouble != peer.Well
	if node.down && n.now.Sub(sent) < n.Plan.Deadline {
		node.down = false
		node.wanted = slices.ContainsFunc(node.holders, func(h *holder) bool { return len(h.sub.waiting) > 0 })
		n.countDown()
		n.Log.Info("storage node is answering", "node", node.addr.Index)
		n.forgetRequests(node)
	} else if restarted {
		n.forgetRequests(node)
	}
	if restarted && n.owned.Contains(node.addr.Index) {
		// Its disk may be another one, so what it signed for before proves nothing.
		n.subregion(node.addr.Index).reaudit(n.Plan.Start)
	}
	if restarted || s.Version != node.version {
		for _, h := range node.holders {
			h.claim(s.Holdings)
		}
	}
	node.incarnation, node.version, node.trouble, node.replied = s.Incarnation, s.Version, s.Trouble, s.Round
	for _, h := range node.holders {
		h.judged = h.owed
		if h.behindSince == 0 {
			h.behindSince = sent
		}
		n.catchUp(h)
		n.settle(h.sub)
	}
	switch {
	case node.down && len(node.unanswered) == 0:
		n.probe(node) // it is alive, so see at once whether it is still slow
	case node.wanted:
		n.want(node)
		n.sendWanted()
	}
}

// forgetRequests drops what a broken link or a restart may have lost.
func (n *Node) forgetRequests(node *storageNode) {
	for _, h := range node.holders {
		h.data.Reset()
		h.office.Reset()
	}
	n.failInquiries(func(q *inquiry) bool { return q.node == node })
}

// Disconnected tells the process that its link to a storage node is broken,
// so that no query has to wait to find out.
func (n *Node) Disconnected(now network.Time, index int) {
	n.lock(now)
	defer n.mu.Unlock()
	if n.reached.Contains(index) {
		n.markDown(n.node(index))
	}
}

func (n *Node) markDown(node *storageNode) {
	if node.down {
		return
	}
	node.down, node.faltered, node.wanted = true, true, false
	n.countDown()
	n.Log.Warn("storage node is not answering", "node", node.addr.Index)
	for _, h := range node.holders {
		n.settle(h.sub)
	}
	n.failInquiries(func(q *inquiry) bool { return q.node == node && q.forQuery })
}

// countDown decides whether the process is on the smaller side of a partition.
func (n *Node) countDown() {
	lead := 0 // of the nodes that are down over those that are up
	for _, node := range n.nodes {
		switch {
		case len(node.holders) == 0:
		case node.down:
			lead++
		default:
			lead--
		}
	}
	n.isolated.Store(lead > 0)
}

// passDeadlines stops queries waiting for nodes that are late.
func (n *Node) passDeadlines() {
	if n.now < n.overdueAt {
		return
	}
	// If this process was itself held up, the replies may be waiting to be read.
	if grace := n.Plan.Deadline / 8; n.now.Sub(n.overdueAt) > grace && !n.excused && n.overdueAt != 0 {
		n.overdueAt, n.excused = n.now.Add(grace), true
		return
	}
	n.overdueAt, n.excused = network.Never, false
	overdue := func(since network.Time) bool {
		if n.now.Sub(since) >= n.Plan.Deadline {
			return true
		}
		n.watchDeadline(since)
		return false
	}
	for _, node := range n.nodes {
		if !node.down && len(node.unanswered) > 0 && overdue(node.unanswered[0].at) {
			n.markDown(node)
		}
		for _, h := range node.holders {
			if !h.lagging && h.behindSince != 0 && overdue(h.behindSince) {
				h.lagging = true
				n.settle(h.sub)
			}
		}
	}
}
