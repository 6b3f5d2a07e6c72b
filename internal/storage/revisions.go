package storage

import (
	"crypto/ed25519"
	"slices"

	"example.com/levee/internal/proto/catchup"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// followRevisions has the node learn of changes from every control process, and check signatures by them.
func (o *Options) followRevisions() *catchup.Gossip {
	peers := message.Controls(o.Plan.ControlsOf(o.Index))
	if o.Revisions == nil {
		o.Revisions, peers = revision.NewBook(revision.Signers{}), nil
	}
	g := catchup.NewGossip(o.Revisions, o.Out, peers, 0)
	g.NeedsNoRules = true
	o.Public = o.Public.Under(o.Plan)
	o.Public.PresentEra = g.Book().PresentEra
	o.Public.Later = func(node int) []ed25519.PublicKey { return g.Book().State().LaterKeys(node) }
	return g
}

// screen takes a note about revisions, and reports whether a message is another
// kind that may be acted on. Until the node knows who has been locked out, it only gives signs of life.
func (n *Node) screen(from message.Addr, m *message.Message) bool {
	if m.Revisions != nil {
		n.gossip.Take(n.now, from, m.Revisions)
		n.followPlan()
		return false
	}
	if n.outdated {
		return false
	}
	n.gossip.Met(n.now, from)
	if !n.gossip.Current() && m.Fetch != nil {
		n.Out.Send(from, &message.Message{Batches: catchup.Decline(*m.Fetch, message.NotYet)})
	}
	return n.gossip.Current() || m.Probe != nil
}

// MustReopen reports whether storage node n has other logs to keep under the next plan. It follows any other change as it runs.
func MustReopen(n int, plan, next *roster.Plan) bool {
	return n >= next.Subregions() || !slices.Equal(plan.Held(n), next.Held(n))
}

// followPlan overwrites the plan, which the node shares with its gateway and its logs and nobody else.
func (n *Node) followPlan() {
	next := n.Revisions.State().Plan(n.Plan)
	if n.outdated = MustReopen(n.Index, n.Plan, next); next != n.Plan && !n.outdated {
		grown := len(next.Growth) > len(n.Plan.Growth)
		if *n.Plan = *next.Copy(); grown {
			n.indexAgain()
		}
		n.gossip.SetPeers(n.controls())
	}
}

// indexAgain finds the rows of added sensors in what the node copied before it knew of them. It would not sign for those otherwise.
func (n *Node) indexAgain() {
	for _, c := range n.copies {
		c.IndexAgain()
	}
}

// preferRekeyed turns to the shares of a backup that has new keys. That is how sensors learn to refuse its old ones.
func (n *Node) preferRekeyed() {
	for i, backup := range n.backups {
		if generation := n.Revisions.State().Rekeys(message.StorageAddr(backup).Process()); generation > n.generations[i] {
			n.generations[i] = generation
			n.insist(n.now, i)
		}
	}
}
