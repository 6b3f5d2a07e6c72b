package control

import (
	"slices"
	"time"

	"example.com/levee/internal/alarm/watch"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// host is the process as the packages under it call on it. Each is given only its own interface, which says what these do.
type host struct{ n *Node }

func (h host) own(sub *view.Subregion) *subregion { return h.n.layout.subregion(sub.Index) }

// For package watch.

func (h host) Condition(s int) availability.Reason {
	return h.n.assessor.sampled(h.n.layout.subregion(s))
}
func (h host) Facts(s int) availability.Facts       { return h.n.assessor.facts(h.n.layout.subregion(s)) }
func (h host) Judges(s int) (bool, bool)            { return h.n.startup.judges(h.n.layout.subregion(s)) }
func (h host) ReadFrom(s int) roster.Period         { return h.n.history.ReadFrom(s) }
func (h host) SkippedUntil(s int) roster.Time       { return h.n.history.SkippedUntil(s) }
func (h host) Checkpoint()                          { h.n.reader.checkpoint() }
func (h host) OtherRelease(who message.Addr) string { return h.n.OtherRelease(who) }

func (h host) LossesExcused(s int) bool { return h.n.reader.detector.Excused(s) }

func (h host) HasLostSegments(s int) bool {
	return len(h.n.history.Catalog().Lost(s)) > 0
}

func (h host) Rolls() watch.Rolls { return h.n.carried }

func (h host) PeerHeardAt(index int) steady.Time {
	if p := h.n.peers.find(message.ControlAddr(index)); p != nil {
		return p.heardAt
	}
	return 0
}

// For package audit.

func (h host) TellPeers(s int, m *message.Message)                 { h.n.peers.tell(s, m) }
func (h host) Unseen(sub *view.Subregion) func(roster.Period) bool { return h.n.history.Unseen(sub) }

func (h host) Unread(sub *view.Subregion) bool {
	return slices.ContainsFunc(h.own(sub).holders, h.n.startup.unread)
}

// For package history.

func (h host) PlanIsLatest() bool             { return h.n.reopening.latest() == h.n.Plan }
func (h host) LivePeers(s int) []message.Addr { return h.n.peers.alive(s) }

func (h host) PassOnHorizon(log signedlog.Log, signed codec.Signed) {
	h.n.sharer.passOnHorizon(log, signed)
}

func (h host) Canvassed(since steady.Time) bool {
	var alive []message.Addr
	for _, p := range h.n.peers.all {
		if p.said.Nodes != nil {
			alive = append(alive, p.addr)
		}
	}
	return h.n.gossip.Canvassed(h.n.clock.Steady(), since, alive)
}

// For package office.

func (h host) SendRecords(sub *view.Subregion, b *signedlog.Batch) {
	h.n.peers.tell(sub.Index, &message.Message{Push: b})
	h.n.replicator.push(h.own(sub), b)
}

func (h host) TellConfirmed(sub *view.Subregion, b *signedlog.Batch) {
	for _, replica := range h.Replicas(sub) {
		h.n.peers.out.Send(replica, &message.Message{Stored: &message.Stored{Log: b.Log, Head: b.Head}})
	}
}

func (h host) ReadRecords(sub *view.Subregion, b *signedlog.Batch) {
	h.n.reader.readRecords(h.own(sub), b)
}

func (h host) Replicas(sub *view.Subregion) (all []message.Addr) {
	for _, p := range h.n.peers.answeringFor(h.own(sub)) {
		all = append(all, p.addr)
	}
	return all
}

func (h host) LevelWithReplica(v *view.Subregion) bool {
	sub := h.own(v)
	return slices.ContainsFunc(h.n.peers.answeringFor(sub), func(p *peer) bool {
		word := h.n.comparer.state(sub).level[p]
		return word.Digest == recordsDigest(sub) && !word.Unsynced
	})
}

func (h host) ReadAfresh(wall roster.Time, subregions []int, done func()) {
	h.n.beginLocked(&PendingQuery{query: query.Query{Subregions: subregions}, arrived: wall, everyHolder: true, ready: done})
}

func (h host) EnterAgain(sub *view.Subregion, b *signedlog.Batch) {
	h.n.reader.enterAgain(h.own(sub), b)
}

func (h host) Patience() time.Duration             { return h.n.probes.patience() }
func (h host) ReadProofsAgain(sub *view.Subregion) { h.n.reader.readProofsAgain(h.own(sub)) }

func (h host) MayHideReceipts(sub *view.Subregion) bool {
	return h.n.follower.mayHideReceipts(h.own(sub))
}

// For package local.

func (h host) Lock()                   { h.n.mu.Lock() }
func (h host) LockAt(wall roster.Time) { h.n.lock(wall) }
func (h host) Unlock()                 { h.n.mu.Unlock() }
