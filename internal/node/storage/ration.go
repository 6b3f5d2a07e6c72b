package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
)

// A partner may be captured, and can then send at wire speed. Each has its own quota of this
// node's disk, link, radio and time, several times what an honest one uses. What it sends
// beyond that is dropped.
const (
	messagesPerSecond = 128
	receiptsPerSecond = 256
	// Replies share this node's uplink with its answers to probes, so this must
	// be a small part of it. An empty disk refills mostly from the control center.
	servedPerSecond = 32 << 10
	savedFor        = 4 * time.Second

	// A node flushes once it has flushBytes of reports. It takes no batch from a
	// partner that is much larger, since passing one on would hold up its link.
	flushBytes   = 24 << 10
	largestBatch = 32 << 10

	// On a backhaul, a reply to a partner takes at most 1/portionsPerSecond of a second to
	// send.
	portionsPerSecond = 16
	// timesSent is how often a report that the node logs goes up the link: to two
	// backups, and with its repeats to two control processes.
	timesSent = 2 + 2*(1+repeats)

	// maxUnsynced bounds the syncs that one partner, or the node's own intake, may have waiting.
	maxUnsynced = 64
)

// quota is what one partner may still ask of the node.
type quota struct {
	messages, receipts, served catchup.Ration
}

func newQuota() *quota {
	return &quota{
		messages: catchup.Ration{PerSecond: messagesPerSecond, Saved: savedFor},
		receipts: catchup.Ration{PerSecond: receiptsPerSecond, Saved: savedFor},
		served:   catchup.ServeRation(servedPerSecond),
	}
}

// admit reports whether a message is from a partner, and within its quota. Fetched batches and
// shares of receipts are taken only if they were asked for.
func (n *Node) admit(from message.Addr, m *message.Message) bool {
	s := n.partners[from]
	switch {
	case s == nil, n.oversized(m):
		return false
	case m.Fetch != nil && !n.uplink.allows(n.now, partnerWork{from, serving}):
		return false
	case m.Ping != 0 && !n.uplink.allows(n.now, partnerWork{from, confirming}):
		return false
	case m.Ping != 0:
		n.uplink.charge(n.now, partnerWork{from, confirming}, 0)
	case m.Fetch != nil:
		return s.served.Left(n.now)
	case m.Push != nil || m.Offer != nil || m.Revisions != nil:
		return len(m.Offer) <= 2*len(n.copies) && s.messages.Take(n.now, 1)
	}
	return len(m.Receipts) == 0 || s.receipts.Take(n.now, len(m.Receipts))
}

func (n *Node) oversized(m *message.Message) bool {
	large := func(b *signedlog.Batch) bool { return b != nil && len(b.Signed) > largestBatch }
	if m.Batches != nil && (m.Batches.Whole > largestBatch || len(m.Batches.Part) > largestBatch || slices.ContainsFunc(m.Batches.Batches, large)) {
		return true
	}
	return large(m.Push) || m.Push != nil && len(m.Push.Signed) > message.LargestUnasked && n.uplink.paced
}

// stalled reports whether a peer, or the node's own intake (the zero Addr),
// has too many syncs waiting to start another.
func (n *Node) stalled(who message.Addr) bool {
	waiting := 0
	for _, p := range n.unsynced {
		if p.to == who {
			waiting++
		}
	}
	return waiting >= maxUnsynced
}
