package control

import (
	"slices"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A receipt takes a batch to the backups and their shares back. The forwarder passes both without the process's
// lock, so a slow ledger makes answers late and no sensor resends. No label rests on it: whatever a backup
// holds, that backup names in its replies to probes, and a query waits until the ledger has read it.
//
// It passes only what the intake would: the next batch of the chain that the ledger last took from a primary, under the
// present key, and within the ration. Anything else waits for the intake to judge it, which then opens the way again.
const (
	// mostAhead is how many bytes of a ration the forwarder may spend before the intake has charged them.
	mostAhead = nodeRoom
	// rememberedBatches of each log are known at once when they come again, as they do after a change of leader.
	rememberedBatches = 16
	// receiptCost is about the bytes of one receipt, and of the message around receipts or shares.
	receiptCost = 64
)

// route is how a storage node is reached, for those who do not have the lock.
type route struct {
	leader *peer
	led    bool
}

// forwarder is safe for concurrent use.
type forwarder struct {
	out    message.Sender
	public *keys.Public
	layout *layout
	peers  *peers
	// mayRead is reopening.mayRead as of the last turn at the lock that asked.
	mayRead atomic.Bool

	// mu guards each subregion's passage and each node's passed. It keeps a log's batches in order.
	mu sync.Mutex
}

// passage is the forwarder's record of one subregion's log.
type passage struct {
	// tip is the head that the next batch must extend. Its Seq is 0 while nothing may pass.
	tip signedlog.Head
	// waiting has the pushes that the intake has yet to take, oldest first. ahead is the cost of those that have been forwarded.
	waiting []*letter
	ahead   int
	// held has the hashes of the latest pushes that the process holds, in a ring.
	held     [rememberedBatches]signedlog.Hash
	heldNext int
}

// pushedTo returns the subregion of a letter that brings a new batch of its node's own log, and otherwise nil.
func (f *forwarder) pushedTo(l *letter) *subregion {
	b := l.m.Push
	if b == nil || l.node == nil || b.Log != (signedlog.Log{Subregion: l.about.Index}) || !f.layout.followed.Contains(l.about.Index) {
		return nil
	}
	return f.layout.subregion(l.about.Index)
}

// recognises reports whether a pushed batch has been checked before. A batch's hash covers its signature.
func (f *forwarder) recognises(l *letter) bool {
	sub := f.pushedTo(l)
	if sub == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, earlier := range sub.passage.waiting {
		if earlier.m.Push.Head == l.m.Push.Head {
			l.m = earlier.m // which remembers its verdict, should the intake not keep the first
			return true
		}
	}
	return slices.Contains(sub.passage.held[:], l.m.Push.Head.Hash)
}

// offer takes a letter whose batches are genuine. If it is a push, taken must follow.
func (f *forwarder) offer(l *letter) {
	if sub := f.pushedTo(l); sub != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		sub.passage.waiting = append(sub.passage.waiting, l)
		f.forward(sub, l)
	}
}

// forward passes a push on, if it may.
func (f *forwarder) forward(sub *subregion, l *letter) {
	p, b := &sub.passage, l.m.Push
	if p.tip.Seq == 0 || b.Parent != p.tip || p.ahead >= mostAhead || !f.mayRead.Load() || b.Superseded(f.public) {
		return
	}
	p.tip, p.ahead, l.stage = b.Head, p.ahead+catchup.Cost(b), pushForwarded
	if l.peer == nil {
		relayed := l.node.relay(l.m)
		for _, peer := range f.peers.possible {
			if peer.followed.Contains(sub.index) && !peer.spared.Load() {
				f.out.Send(peer.addr, relayed)
			}
		}
	}
	for _, h := range sub.holders[1:] {
		if h.node.route.Load().led {
			f.out.Send(h.node.addr, l.m)
		}
	}
}

// taken says what the intake has made of a letter, and whether the log's ration has room for more. The caller holds the process's lock.
func (f *forwarder) taken(l *letter, outcome signedlog.Outcome, room bool) {
	sub := f.pushedTo(l)
	if sub == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	p, b := &sub.passage, l.m.Push
	p.waiting = slices.DeleteFunc(p.waiting, func(other *letter) bool { return other == l })
	if l.stage == pushForwarded {
		p.ahead -= catchup.Cost(b)
	}
	if outcome.Held() && !slices.Contains(p.held[:], b.Head.Hash) {
		p.held[p.heldNext], p.heldNext = b.Head.Hash, (p.heldNext+1)%rememberedBatches
	}
	switch {
	case !room, l.stage == pushForwarded && !outcome.Held():
		p.tip = signedlog.Head{}
	case outcome.New() && p.ahead == 0:
		p.tip = b.Head
	}
	for _, next := range p.waiting {
		if next.stage != pushForwarded {
			f.forward(sub, next)
		}
	}
}

// passReply takes a backup's shares to their primary, and a primary's receipts to the neighbour whose radio is to send them.
// It reports whether the letter was either.
func (f *forwarder) passReply(now steady.Time, l *letter) bool {
	from, m := l.node, l.m
	switch {
	case from == nil:
		return false
	case m.Stored != nil && !m.Stored.Log.Office:
		if i := slices.IndexFunc(from.holders, func(h *holder) bool { return h.sub.index == m.Stored.Log.Subregion && h != h.sub.holders[0] }); i >= 0 {
			passed := *m.Stored
			passed.Peer = from.addr.Index
			f.pass(now, l, from.holders[i].sub.holders[0].node, receiptCost+keys.TagSize*len(passed.Shares), &message.Message{Stored: &passed})
		}
	case m.Receipts != nil:
		to := m.Receipts.Peer
		if distance := to - from.addr.Index; distance != 0 && max(distance, -distance) <= roster.StorageReach && f.layout.reached.Contains(to) {
			passed := &message.Receipts{Peer: from.addr.Index, List: m.Receipts.List}
			f.pass(now, l, f.layout.node(to), receiptCost*(1+len(passed.List)), &message.Message{Receipts: passed})
		}
	default:
		return false
	}
	return true
}

// pass sends a node a neighbour's message, or gives the original to that node's leader. It is rationed, since the neighbour may be captured.
func (f *forwarder) pass(now steady.Time, l *letter, to *storageNode, cost int, passed *message.Message) {
	f.mu.Lock()
	defer f.mu.Unlock()
	ration := &l.node.passed[to.addr.Index-l.about.Index+roster.StorageReach]
	switch leader := to.route.Load().leader; {
	case cost > receiptCost*(1+signedlog.MaxEntries) || !ration.Take(now, cost):
	case leader == nil:
		f.out.Send(to.addr, passed)
	case l.peer == nil:
		f.out.Send(leader.addr, l.node.relay(l.m))
	}
}
