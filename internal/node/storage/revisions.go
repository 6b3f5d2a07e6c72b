package storage

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/signedlog"
)

// revisionsPerSecond is the bytes of revisions that a partner may have sent to it.
const revisionsPerSecond = 2 << 10

// followRevisions has the node learn of changes from every peer, and check signatures by them.
func (o *Options) followRevisions() *catchup.Gossip {
	var peers []message.Addr
	for c := range o.Plan.Controls() {
		if slices.ContainsFunc(o.Plan.Held(o.Index), o.Plan.Followed(c).Contains) {
			peers = append(peers, message.Addr{Role: message.Control, Index: c})
		}
	}
	for _, index := range slices.Concat(o.Plan.Backups(o.Index), o.Plan.Held(o.Index)) {
		if index != o.Index && !slices.Contains(peers, storageAddr(index)) {
			peers = append(peers, storageAddr(index))
		}
	}
	if o.Revisions == nil {
		o.Revisions, peers = revision.NewBook(revision.Signers{}), nil
	}
	g := catchup.NewGossip(o.Revisions, o.Out, peers, revisionsPerSecond)
	o.Public = new(*o.Public)
	o.Public.Later = func(node int) []ed25519.PublicKey { return g.Book().State().LaterKeys(node) }
	return g
}

// screen takes a note about revisions, and reports whether a message is another
// kind that may be acted on. Until the node knows who has been locked out, it only gives signs of life.
func (n *Node) screen(from message.Addr, m *message.Message) bool {
	if m.Revisions != nil {
		if from.Role == message.Control { // so a node that outlived its network joins the restored one
			_ = n.Revisions.Adopt(m.Revisions.Revisions...) // the gossip sees what is wrong with them
		}
		n.gossip.Take(n.now, from, m.Revisions)
		return false
	}
	n.gossip.Met(n.now, from)
	return n.gossip.Current() || m.Probe != nil || m.Ping != 0 || m.Pong != 0
}

// current reports whether a partner may send the batch. One under a key that has
// been replaced is taken only from the control center, which knows what is pinned.
func (n *Node) current(b *signedlog.Batch) bool { return !b.Superseded(n.Public) }

// preferRekeyed turns to the shares of a backup that has new keys. That is how sensors learn to refuse its old ones.
func (n *Node) preferRekeyed() {
	for i, backup := range n.backups {
		if generation := n.Revisions.State().Rekeys(storageAddr(backup).Process()); generation > n.generations[i] {
			n.generations[i], n.preferred = generation, i
		}
	}
}
