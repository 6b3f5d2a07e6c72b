package control

import (
	"crypto/ed25519"

	"example.com/levee/api"
	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// revisionsPerSecond is the bytes of revisions that one storage node may have sent to it.
const revisionsPerSecond = 32 << 10

// followRevisions has the process learn of changes from its storage nodes, and check signatures by them.
func (n *Node) followRevisions() {
	var peers []message.Addr
	for _, node := range n.nodes {
		if len(node.holders) > 0 {
			peers = append(peers, node.addr)
		}
	}
	if n.Revisions == nil {
		n.Revisions, peers = revision.NewBook(revision.Signers{Authority: n.public.Authority}), nil
	}
	n.gossip = catchup.NewGossip(n.Revisions, n.Out, peers, revisionsPerSecond)
	n.public.Later = func(node int) []ed25519.PublicKey { return n.Revisions.State().LaterKeys(node) }
	n.pinner = pinner{gossip: n.gossip, signer: n.signer, public: n.public, probes: &n.probes, log: n.Log}
	n.revoker = revoker{book: n.Revisions, signer: n.signer, ledger: n.ledger, disk: n.Disk, log: n.Log, followed: n.followed, subregion: n.subregion,
		obeyed: map[revision.ID]bool{}, first: map[roster.SensorID]revision.Revocation{}}
	n.revoker.follow()
	for _, sub := range n.subregions {
		for _, h := range sub.holders {
			n.pinner.guard(h)
		}
	}
}

// firstKeys returns those that the storage nodes had when the network began.
func (o *Options) firstKeys(nodes roster.Span) *keys.Public {
	if o.Public == nil {
		return o.Authority.Public(nodes)
	}
	return new(*o.Public)
}

// StorageKeys returns every key that a storage node has had, the present one last.
func (n *Node) StorageKeys(node int) []ed25519.PublicKey {
	public := n.firstKeys(roster.Span{First: node, Last: node})
	public.Later = n.public.Later
	return public.Of(node)
}

// screen takes a note about revisions, and reports whether a message is another
// kind that may be acted on. None may until the process knows who has been locked out.
func (n *Node) screen(from message.Addr, m *message.Message) bool {
	if m.Revisions != nil {
		n.gossip.Take(n.now, from, m.Revisions)
		return false
	}
	n.gossip.Met(n.now, from)
	n.revoker.follow()
	return n.gossip.Current()
}

// tickRevisions passes on new revisions, and has the ledger obey them.
func (n *Node) tickRevisions() {
	n.revoker.follow()
	n.revoker.enterWidenings(func(sub *subregion, b *signedlog.Batch) { n.enterVerified(sub, n.ledger.Verify(b)) })
	n.gossip.Tick(n.now)
}

// Revise makes a change in the control center's name. It is on this disk on return.
func (n *Node) Revise(a *api.Action, change revision.Change) error {
	return n.Revisions.Revise(n.signer, a, change)
}

// Spread reports whether a storage node is known to have the revisions of a state, or later ones.
func (n *Node) Spread(s *revision.State) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	ids := s.IDs()
	for _, node := range n.nodes {
		if agreed := n.gossip.Agreed(node.addr); agreed != nil && !agreed.Lacks(ids) {
			return true
		}
	}
	return false
}
