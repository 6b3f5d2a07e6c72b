package storage

import (
	"slices"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/peer"
	"example.com/levee/internal/replica"
)

// A partner may be captured, and can then send at wire speed. Each has its own
// share of this node's disk, link, radio and time, several times what an honest
// one uses. What it sends beyond that is dropped.
const (
	messagesPerSecond = 128
	receiptsPerSecond = 256
	// Replies share this node's uplink with its answers to probes, so this must
	// be a small part of it. An empty disk refills mostly from the control center.
	servedPerSecond = 32 << 10
	savedFor        = 4 * time.Second

	// A node seals once it has sealBytes of reports. It takes no batch from a
	// partner that is much larger, since passing one on would hold up its link.
	sealBytes    = 24 << 10
	largestBatch = 32 << 10

	// maxUnsynced bounds the syncs that one partner, or the node's own intake, may have waiting.
	maxUnsynced = 64
)

// share is what one partner may still ask of the node.
type share struct {
	messages, receipts, served replica.Ration
}

func newShare() *share {
	return &share{
		messages: replica.Ration{PerSecond: messagesPerSecond, Saved: savedFor},
		receipts: replica.Ration{PerSecond: receiptsPerSecond, Saved: savedFor},
		served:   replica.ServeRation(servedPerSecond),
	}
}

// admit reports whether a message is from a partner, and within its share.
// Fetched batches and shares of receipts are taken only if they were asked for.
func (n *Node) admit(from peer.Addr, m *peer.Message) bool {
	s := n.partners[from]
	switch {
	case s == nil, oversized(m.Push), m.Batches != nil && slices.ContainsFunc(m.Batches.Batches, oversized):
		return false
	case m.Fetch != nil:
		return s.served.Left(n.now)
	case m.Push != nil || m.Offer != nil:
		return len(m.Offer) <= 2*len(n.copies) && s.messages.Take(n.now, 1)
	}
	return len(m.Receipts) == 0 || s.receipts.Take(n.now, len(m.Receipts))
}

func oversized(b *archive.Batch) bool { return b != nil && len(b.Signed) > largestBatch }

// stalled reports whether a peer, or the node's own intake (the zero Addr),
// has too many syncs waiting to start another.
func (n *Node) stalled(who peer.Addr) bool {
	waiting := 0
	for _, p := range n.unsynced {
		if p.to == who {
			waiting++
		}
	}
	return waiting >= maxUnsynced
}
