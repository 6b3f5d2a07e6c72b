package control

import (
	"bytes"
	"slices"
	"time"

	"example.com/levee/internal/archive"
	"example.com/levee/internal/codec"
	"example.com/levee/internal/network"
	"example.com/levee/internal/peer"
)

// inquiry is an archive.Inquiry that awaits its answer.
type inquiry struct {
	node *storageNode
	ask  *archive.Inquiry
	// reply is called once: with the node's unchecked statement, or nil if there is none.
	reply    func(codec.Signed)
	deadline network.Time
	// forQuery inquiries end when their node goes down; the audit's outlast a slow spell.
	forQuery bool
}

// newInquiry asks for the rows in a scope, as of all that the ledger has read.
func (n *Node) newInquiry(sub *subregion, scope archive.Scope) (ask *archive.Inquiry, rest []archive.Scope) {
	n.serial++
	ask, rest = sub.data.Ask(scope, sub.holders[0].node.incarnation)
	ask.ID = n.serial
	return ask, rest
}

// series has a primary sign for some rows, in as many pieces as that takes, one at a time.
type series struct {
	sub *subregion
	// left is what has not been signed for.
	left     []archive.Scope
	patience time.Duration
	forQuery bool
	// take is given each reply, which may have no statement, and says whether to go on.
	take func(ask *archive.Inquiry, statement codec.Signed) bool
	// done is called once. If a reply was not taken, left begins with its piece.
	done func(left []archive.Scope)
}

func (n *Node) askSeries(s *series) {
	if len(s.left) == 0 {
		s.done(nil)
		return
	}
	scope, primary := s.left[0], s.sub.holders[0].node
	ask, rest := n.newInquiry(s.sub, scope)
	n.inquire(&inquiry{node: primary, ask: ask, forQuery: s.forQuery, reply: func(statement codec.Signed) {
		refused := len(statement) == 0 && !primary.down
		horizon, _ := s.sub.data.Horizon()
		switch {
		case refused && horizon.Time <= scope.From && s.sub.data.Outlived(ask) != nil:
			// Another control process had just moved the floor: ask again.
		case refused && !fits(s.sub, ask) && scope.Halves() != nil:
			s.left = slices.Replace(s.left, 0, 1, scope.Halves()...)
		case s.take(ask, statement):
			s.left = slices.Replace(s.left, 0, 1, rest...)
		default:
			s.done(s.left)
			return
		}
		n.askSeries(s)
	}}, s.patience)
}

// fits reports whether one statement can answer the inquiry.
func fits(sub *subregion, ask *archive.Inquiry) bool {
	_, ok := sub.data.Rows(ask)
	return ok
}

func (n *Node) inquire(q *inquiry, patience time.Duration) {
	q.deadline = n.now.Add(patience)
	n.inquiries[q.ask.ID] = q
	q.node.asked++
	q.node.awaited++
	n.Out.Send(q.node.addr, &peer.Message{Inquiry: q.ask})
}

func (n *Node) finish(q *inquiry, statement codec.Signed) {
	delete(n.inquiries, q.ask.ID)
	q.node.awaited--
	q.reply(statement)
}

func (n *Node) takeAnswer(node *storageNode, a *peer.Answer) {
	if q := n.inquiries[a.ID]; q != nil && q.node == node {
		n.finish(q, a.Statement)
	}
}

func (n *Node) failInquiries(failed func(*inquiry) bool) {
	var ids []uint64
	for id, q := range n.inquiries {
		if failed(q) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids) // map order would make simulations differ
	for _, id := range ids {
		n.finish(n.inquiries[id], nil)
	}
}

// openStatement returns the statement if the node signed it in answer to this
// very inquiry, without pleading an expiry that it was never granted.
func (n *Node) openStatement(node *storageNode, ask *archive.Inquiry, signed codec.Signed) *archive.Statement {
	s, err := archive.OpenStatement(signed, n.public)
	if err != nil || len(signed) > archive.MaxStatementSize || s.Node != node.addr.Index || s.Horizon > ask.From || !bytes.Equal(codec.Encode(&s.Inquiry), codec.Encode(ask)) {
		return nil
	}
	return s
}
