package storage

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
)

// A revoked sensor's report counts only in a batch that leads to its revocation, so logging it again does not bring it
// back. The node keeps such strays, and shows them to the control center one by one, backwards from each batch that a
// revocation names: each hash then proves the batch before. The control center sends one back once it has all that counts of it.

// showAgainAfter is how long a batch may go unanswered before the node begins anew. A control process that restarts forgets the hashes.
const showAgainAfter = 5 * time.Minute

// showing is the node's way through one copy's kept strays.
type showing struct {
	of *logCopy
	// heads has the next batch on each way back, the one that is out first.
	heads      []signedlog.Head
	answeredAt steady.Time
}

// revokedAt returns the batches of a copy that revocations name, the latest first.
func (n *Node) revokedAt(c *logCopy) (heads []signedlog.Head) {
	for _, r := range n.Revisions.State().Revocations() {
		heads = append(heads, r.Logged[c.Log.Subregion]...)
	}
	slices.SortStableFunc(heads, func(a, b signedlog.Head) int { return cmp.Compare(b.Seq, a.Seq) })
	return heads
}

// keepIfRevoked must be called for a stray whose reports have been logged again, given revokedAt.
func (c *logCopy) keepIfRevoked(b *signedlog.Batch, revoked []signedlog.Head) {
	if slices.ContainsFunc(revoked, func(h signedlog.Head) bool { return h.Incarnation == b.Head.Incarnation && h.Seq >= b.Head.Seq }) {
		c.Keep(b)
	}
}

// showKept begins with the next copy that has kept strays, or shows again the one that is out.
func (n *Node) showKept() {
	s := &n.showing
	if n.era == 0 || len(n.strays) > 0 || n.cutOff() || !n.gossip.Current() {
		return
	}
	if s.of == nil || n.now.Sub(s.answeredAt) > showAgainAfter {
		i := slices.IndexFunc(n.copies, func(c *logCopy) bool { return c.KeepsAny() })
		if i < 0 {
			return
		}
		*s = showing{n.copies[i], n.revokedAt(n.copies[i]), n.now}
	}
	for ; len(s.heads) > 0; s.heads = s.heads[1:] {
		if b := s.of.Kept(s.heads[0]); b != nil {
			n.tellLeaders(&message.Message{Stray: b})
			return
		}
	}
	s.of.DropKept()
	*s = showing{}
}

// takeShown goes on to the batch before one that the control center has sent back.
func (n *Node) takeShown(b *signedlog.Batch) {
	s := &n.showing
	if s.of == nil || s.heads[0] != b.Head {
		return
	}
	s.heads = slices.Insert(slices.DeleteFunc(s.heads, func(h signedlog.Head) bool { return h == b.Head }), 0, b.Parent)
	s.answeredAt = n.now
	n.showKept()
}
