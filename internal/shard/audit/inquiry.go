package audit

import (
	"bytes"
	"slices"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// inquirer has storage nodes sign for their rows.
type inquirer struct {
	out    message.Sender
	clock  view.Clock
	public *keys.Public
	// serial numbers the inquiries. It starts at random, so that an answer
	// meant for an earlier incarnation matches nothing.
	serial uint64
	// open are those sent and not yet answered, by id.
	open map[uint64]*inquiry
	// asked counts those that each node has been sent.
	asked map[view.Node]int
}

// inquiry is a signedlog.Inquiry that awaits its answer.
type inquiry struct {
	sub  *view.Subregion
	node view.Node
	ask  *signedlog.Inquiry
	// reply is called once: with the node's unchecked statement, or nil if there is none.
	reply    func(codec.Signed)
	deadline steady.Time
	// rows are those that an honest node will sign for.
	rows signedlog.Rows
}

// newInquiry asks for the rows in a scope, as of all that the ledger has read.
func (in *inquirer) newInquiry(sub *view.Subregion, scope signedlog.Scope) (ask *signedlog.Inquiry, rest []signedlog.Scope) {
	in.serial++
	ask, rest = sub.Data.Ask(scope, sub.Primary().Chain(), sub.Holders[0].LackedFormerTips()...)
	ask.ID = in.serial
	return ask, rest
}

// inquirySeries has a primary sign for some rows, in as many pieces as that takes, one at a time.
type inquirySeries struct {
	sub *view.Subregion
	// left is what has not been signed for.
	left []signedlog.Scope
	// span is the longest window to ask about at a time.
	span     time.Duration
	patience time.Duration
	// take is given each reply, which may have no statement, and says whether to go on.
	take func(ask *signedlog.Inquiry, statement codec.Signed) bool
	// done is called once. If a reply was not taken, left begins with its piece.
	done func(left []signedlog.Scope)
}

func (in *inquirer) askSeries(s *inquirySeries) {
	if len(s.left) == 0 {
		s.done(nil)
		return
	}
	if first, rest := s.left[0], s.left[0]; first.To.Sub(first.From) > s.span {
		first.To = first.From.Add(s.span)
		rest.From = first.To
		s.left = slices.Replace(s.left, 0, 1, first, rest)
	}
	scope, primary := s.left[0], s.sub.Primary()
	ask, rest := in.newInquiry(s.sub, scope)
	in.inquire(&inquiry{sub: s.sub, node: primary, ask: ask, reply: func(statement codec.Signed) {
		refused := len(statement) == 0 && !primary.Down()
		horizon, _ := s.sub.Data.Horizon()
		switch {
		case refused && horizon.Time <= scope.From && s.sub.Data.Outlived(ask) != nil:
			// Another control process had just moved the floor: ask again.
		case refused && !fits(s.sub, ask) && scope.Halves() != nil:
			s.left = slices.Replace(s.left, 0, 1, scope.Halves()...)
		case s.take(ask, statement):
			s.left = slices.Replace(s.left, 0, 1, rest...)
		default:
			s.done(s.left)
			return
		}
		in.askSeries(s)
	}}, s.patience)
}

// fits reports whether one statement can answer the inquiry.
func fits(sub *view.Subregion, ask *signedlog.Inquiry) bool {
	_, ok := sub.Data.Rows(ask)
	return ok
}

func (in *inquirer) inquire(q *inquiry, patience time.Duration) {
	q.deadline = in.clock.Steady().Add(patience)
	q.rows, _ = q.sub.Data.Rows(q.ask)
	in.open[q.ask.ID] = q
	in.asked[q.node]++
	in.out.Send(q.node.Addr(), &message.Message{Inquiry: &message.Inquiry{Inquiry: *q.ask, Expect: q.rows.Digest()}})
}

func (in *inquirer) finish(q *inquiry, statement codec.Signed) {
	delete(in.open, q.ask.ID)
	q.reply(statement)
}

func (in *inquirer) takeAnswer(node view.Node, a *message.Answer) {
	switch q := in.open[a.ID]; {
	case q == nil || q.node != node:
	case a.Abridged != nil:
		in.finish(q, a.Abridged.Restore(node.Addr().Index, q.ask, q.rows))
	case signedlog.Padded(a.Statement):
		in.finish(q, nil) // it might be kept, and could be a thousand times what it says
	default:
		in.finish(q, a.Statement)
	}
}

func (in *inquirer) fail(failed func(*inquiry) bool) {
	var ids []uint64
	for id, q := range in.open {
		if failed(q) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids) // map order would make simulations differ
	for _, id := range ids {
		in.finish(in.open[id], nil)
	}
}

// openStatement returns the statement if the node signed it in answer to this
// very inquiry, without pleading an expiry that it was never granted.
func (in *inquirer) openStatement(node view.Node, ask *signedlog.Inquiry, signed codec.Signed) *signedlog.Statement {
	s, err := signedlog.OpenStatement(signed, in.public)
	if err != nil || len(signed) > signedlog.MaxStatementSize || s.Node != node.Addr().Index || s.Horizon > ask.From || !bytes.Equal(codec.Encode(&s.Inquiry), codec.Encode(ask)) {
		return nil
	}
	return s
}
