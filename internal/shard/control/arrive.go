package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/budget"
)

// A message is handled in two steps. Arrive checks it and passes on what receipts need, and never takes the lock.
// The host then has TakeFresh and TakeBacklog called, by others than those who read its links.

// mostFreshTurns come before a letter of the backlog. So that has a share too, while fresh messages never cease.
const mostFreshTurns = 32

// Receive is both steps at once, for a host that is never short of time.
func (n *Node) Receive(now roster.Time, from message.Addr, m *message.Message) {
	n.Arrive(now, from, m, 0)
	for n.TakeFresh(now) || n.TakeBacklog(now) {
	}
}

// Arrive takes a message from another control process, or from a storage node, which may be captured.
// size is that of its frame. Calls about one sender must not overlap.
func (n *Node) Arrive(now roster.Time, from message.Addr, m *message.Message, size int) {
	l := &letter{from: from, about: from, peer: n.peers.find(from), m: m, size: size, cameAt: n.unlockedSteady(now)}
	if l.peer != nil && m.Relay != nil {
		l.about, l.m = message.StorageAddr(m.Relay.Node), m.Relay.Message
	}
	switch l.node = n.layout.find(l.about); {
	case l.m == nil, l.node == nil && l.about.Role != message.Control:
		return
	case l.node != nil && l.peer == nil:
		if l.m = l.node.admit(l.cameAt, l.m); l.m == nil {
			return
		}
	}
	if n.forwarder.mayRead.Load() && n.forwarder.passReply(l.cameAt, l) {
		return
	}
	if l.m.Push != nil && !n.forwarder.recognises(l) && !n.check(l, []*signedlog.Batch{l.m.Push}) {
		return
	}
	n.forwarder.offer(l)
	n.mail.add(l)
}

// unlockedSteady is a time for rations and waits that needs no lock. It cannot be compared with the clock's Steady.
func (n *Node) unlockedSteady(wall roster.Time) steady.Time {
	if n.Monotonic == nil {
		return steady.Start.Add(wall.Sub(n.Plan.Start))
	}
	return n.Monotonic()
}

// check reports whether batches are genuine, and checks their reports' tags. These are the costliest steps, and need no lock.
func (n *Node) check(l *letter, batches []*signedlog.Batch) bool {
	if !signedlog.AllGenuine(batches, n.public) {
		return false
	}
	for _, b := range batches {
		n.Worked(budget.Checking, b)
	}
	l.checked = n.ledger.CheckTags(batches)
	return true
}

// Waiting reports whether there is work for TakeFresh, and for TakeBacklog. It does not need the lock.
func (n *Node) Waiting() (fresh, backlog bool) {
	letters, lines := n.mail.count()
	return letters > 0, lines > 0
}

// Full reports whether a sender's link must go unread for now. It does not need the lock.
func (n *Node) Full(from message.Addr) bool { return n.mail.full(from) }

// Unentered returns for how long the oldest fresh message has been waiting for the lock. It does not need the lock.
func (n *Node) Unentered(now roster.Time) time.Duration { return n.mail.waited(n.unlockedSteady(now)) }

// unread is Unentered for the holder of the lock.
func (n *Node) unread() time.Duration { return n.Unentered(n.clock.steadyAt) }

// TakeFresh handles fresh messages for one short turn at the lock, and reports whether there were any.
func (n *Node) TakeFresh(now roster.Time) bool {
	if fresh, _ := n.Waiting(); !fresh {
		return false
	}
	n.lock(now)
	defer n.mu.Unlock()
	n.handleFresh(func(*letter) bool { return true })
	return true
}

// TakeReplies is TakeFresh for a reader of the links, and spares a query the wait for another thread. It does nothing
// unless the lock is free, and stops at the first message that may have to wait for the ledger. It returns Due if it has had the lock.
func (n *Node) TakeReplies(now roster.Time) (due roster.Time, ok bool) {
	if !n.mu.TryLock() {
		return 0, false
	}
	defer n.mu.Unlock()
	n.readClock(now)
	n.handleFresh(func(l *letter) bool {
		return l.m.Status != nil || l.m.Asks != nil || l.m.Replies != nil || l.m.Leading != nil
	})
	return n.due(), true
}

func (n *Node) handleFresh(wanted func(*letter) bool) {
	cause := budget.Messages
	for l := n.mail.takeFresh(wanted); l != nil; l = n.mail.takeFresh(wanted) {
		cause = max(cause, causeOf(l.m))
		if n.handle(l, l.m); n.mu.Held() >= timerGrain {
			break
		}
	}
	n.mu.For(cause)
}

// TakeBacklog handles one message of the backlog, after the fresh ones. It reports whether there was one to
// take. Calls may overlap, and then check their batches side by side.
func (n *Node) TakeBacklog(now roster.Time) bool {
	most := n.FirstFetches
	if n.Ready() {
		most /= 2 // the other cores are for answers
	}
	l := n.mail.takeBacklog(max(1, most))
	if l == nil {
		return false
	}
	defer n.mail.finish(l)
	m := l.m
	if m.Batches != nil {
		var unheld []*signedlog.Batch
		if m, unheld = n.sift(now, l); m == nil || !n.check(l, unheld) {
			return true
		}
	}
	n.backlogTurn.Lock()
	defer n.backlogTurn.Unlock()
	for turns := 0; turns < mostFreshTurns && n.TakeFresh(now); turns++ {
	}
	n.lock(now)
	defer n.mu.Unlock()
	n.mu.For(causeOf(m))
	n.handle(l, m)
	return true
}

// sift returns what may be taken of a reply to a fetch, or nil, and those of its batches that must be checked.
func (n *Node) sift(now roster.Time, l *letter) (_ *message.Message, unheld []*signedlog.Batch) {
	n.lock(now)
	defer n.mu.Unlock()
	m := l.m
	if l.node != nil && l.peer == nil {
		m = l.node.admitFetched(n.unlockedSteady(now), m.Batches)
	}
	if m == nil || l.session.ended {
		return nil, nil
	}
	return m, slices.DeleteFunc(slices.Clone(m.SignedBatches()), n.layout.holds)
}
