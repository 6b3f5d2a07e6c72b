package control

import (
	"encoding/binary"
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/fresh"
)

// Look is for a list what its probes are for a query: evidence from after the request arrived.
//
// Invariant: a record that was confirmed before a Look began is at the replica that wrote it, and at a holder or a second replica.
// So the process has it once every replica has since shown the same log as its own, or all but one have, and every holder has been read.
// The replicas are asked first, since their word costs no backhaul.
type Look struct {
	node *Node
	// Only a word that echoes a later time than at counts, and only a reply of a later round than in.
	at steady.Time
	in fresh.Round
	// forPosts is set if it must also cover instruments' readings.
	forPosts bool
	// probed is set once the holders have been asked. The node's lock guards it.
	probed bool
}

// BeginLook must be called after the request has arrived. Settled does the asking.
func (n *Node) BeginLook(wall roster.Time) *Look {
	n.lock(wall)
	defer n.mu.Unlock()
	return &Look{node: n, at: n.clock.Steady(), in: n.probes.nextRound()}
}

// Settled asks for the evidence that is lacking, and reports whether no more is worth waiting for.
func (l *Look) Settled(wall roster.Time) bool {
	n := l.node
	n.lock(wall)
	defer n.mu.Unlock()
	open := slices.DeleteFunc(slices.Clone(n.layout.ownedSubregions()), l.covers)
	now, awaited := n.clock.Steady(), false
	for _, p := range n.peers.all {
		differs := func(sub *subregion) bool { return !l.levelWith(p, sub) }
		if n.peers.isReplica(p) && p.said.Nodes != nil && slices.ContainsFunc(open, differs) {
			// If it has answered with other logs, a record may have been on its way, so it is asked again after a pause.
			if now > l.at && (p.timeTold <= l.at || now.Sub(p.timeTold) >= tellEvery) {
				n.peers.askTimeOf(p)
			}
			awaited = awaited || !n.peers.shuns(p)
		}
	}
	if awaited && now.Sub(l.at) < PeerWait {
		return false
	}
	for _, sub := range open {
		for _, h := range sub.holders {
			if !l.probed && h.node.replied <= l.in {
				n.probes.want(h.node)
			}
			awaited = awaited || !h.node.down && (h.node.replied <= l.in || h.office.Credible())
		}
	}
	l.probed = true
	n.probes.sendQueued()
	return !awaited
}

// levelWith reports whether a replica has shown the same office log as this process's since the look began.
func (l *Look) levelWith(p *peer, sub *subregion) bool {
	if !l.forPosts && p.levelButPostsAt > l.at {
		return true
	}
	return max(p.levelAt, l.node.comparer.state(sub).level[p].at) > l.at
}

// covers reports whether the process has all of a subregion's records that were confirmed between its last comparison and the look.
func (l *Look) covers(sub *subregion) bool {
	unread := 0
	for _, p := range l.node.peers.all {
		if p.owned.Contains(sub.index) && !l.levelWith(p, sub) {
			unread++
		}
	}
	stale := func(h *holder) bool { return h.node.replied <= l.in || !l.node.comparer.recordsRead(h) }
	return unread == 0 || unread == 1 && !slices.ContainsFunc(sub.holders, stale) || l.node.comparer.unborn(sub)
}

// ownedDigest stands for the office logs of all the owned subregions.
func (c *comparer) ownedDigest() (digest message.RecordsDigest) {
	for _, sub := range c.layout.ownedSubregions() {
		// A batch's hash covers its log, so no two logs have a tip in common.
		for _, tip := range sub.office.Vector() {
			if sub.office.Log.Bulk(tip.Incarnation) {
				digest.Bulk += binary.BigEndian.Uint64(tip.Hash[:])
			} else {
				digest.Rest += binary.BigEndian.Uint64(tip.Hash[:])
			}
		}
	}
	return digest
}
