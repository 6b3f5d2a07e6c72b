package control

import (
	"sync/atomic"

	"example.com/levee/internal/proto/message"
)

// Lists and actions wait for words from other processes. They are woken when one may have come, and do not poll the lock.

// changes is safe for concurrent use.
type changes struct {
	// next is nil while nobody waits.
	next atomic.Pointer[chan struct{}]
}

// announce wakes all who wait.
func (c *changes) announce() {
	if c.next.Load() == nil {
		return
	}
	if next := c.next.Swap(nil); next != nil {
		close(*next)
	}
}

// mayEndWait reports whether a list or an action may be waiting for a message. Readings come too often to wake anybody, and a
// node's reply counts only if something waits for it: see takeReply.
func mayEndWait(m *message.Message) bool {
	return m.Status == nil && m.Replies == nil && m.Asks == nil && m.Carried == nil && m.Rolls == nil && (m.Push == nil || m.Push.Log.Office)
}

// Changed returns a channel that is closed at the next word from a peer, reply that is waited for, record, revision or
// sync, and at the next beat at the latest. Call it before looking at what is awaited. It does not need the lock.
func (n *Node) Changed() <-chan struct{} {
	for {
		if next := n.changes.next.Load(); next != nil {
			return *next
		}
		n.changes.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
}
