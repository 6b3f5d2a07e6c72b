package carried

import (
	"slices"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A carried digest is in no log. So each time that a link to another comes up, a process asks it for those that it may have missed:
// its own, and those that it would have passed on.

// recallPage is about how many digests one reply brings.
const recallPage = 2048

// unasked is what is Left of a page that passes on another recall's digests.
var unasked = roster.Span{First: 1}

// Connected takes the news that a link has come up.
func (t *Receiver) Connected(who message.Addr) {
	if p := t.find(who); p != nil {
		p.unrecalled, p.recalled = true, false
	}
}

// Recalled reports whether a peer has sent all that it had when its link came up. Later digests share a queue with the words
// by which a link is timed, so they are no later than those. A recall goes a page at a time, and can take minutes on a prompt link.
func (t *Receiver) Recalled(who message.Addr) bool {
	p := t.find(who)
	return p != nil && p.recalled
}

// Recall asks on the new links. It must wait until the process has read the orders, which say whether a slot is owed.
func (t *Receiver) Recall() {
	for _, p := range t.linked {
		if p.unrecalled {
			p.unrecalled = false
			t.out.Send(p.addr, &message.Message{Recall: &message.Recall{Left: roster.Span{Last: t.plan.Subregions() - 1}}})
		}
	}
}

// RecallFrom asks a storage node for those that it has passed on since savedUpTo. The last start
// may have shown them while that disk was frozen. Like Recall it must wait for the orders, and it asks once.
func (t *Receiver) RecallFrom(node message.Addr) {
	if !t.recalledFrom[node] {
		t.recalledFrom[node] = true
		t.out.Send(node, &message.Message{Recall: &message.Recall{From: t.plan.PeriodAt(t.savedUpTo) - 1}})
	}
}

func (t *Receiver) takeRecall(p *peer, m *message.Recall) {
	next := message.Recall{Left: m.Left, From: m.From, Reply: !m.Reply}
	if m.Reply {
		t.takeRecalled(p, slices.DeleteFunc(slices.Clone(m.Digests), func(d report.Digest) bool { return !t.ledger.Vouched(d) }))
		if m.Left.First > m.Left.Last {
			// With one subregion the two sorts of last page look alike.
			p.recalled = p.recalled || !p.unrecalled && (m.Left != unasked || t.plan.Subregions() == 1)
			return
		}
	} else {
		t.showWhile(func(load) bool { return true }) // the peer may have missed those too
		next.Digests, next.Left, next.From = t.page(p, m.Left, m.From)
	}
	t.out.Send(p.addr, &message.Message{Recall: &next})
}

// takeRecalled passes on what is new, since the shards beyond this one may have missed it too. It goes as
// the last page of a reply: a report.Carried could not be dated after so long.
func (t *Receiver) takeRecalled(from *peer, vouched []report.Digest) {
	news := t.transit.keep(vouched)
	t.enter(vouched)
	for _, p := range t.linked {
		if onward := t.onward(p, from, news); len(onward) > 0 {
			t.out.Send(p.addr, &message.Message{Recall: &message.Recall{Left: unasked, Reply: true, Digests: onward}})
		}
	}
}

// page returns a peer's next digests of some subregions, from a period of the first on, and says likewise what is left.
// One that both the ledger and transit have comes twice.
func (t *Receiver) page(p *peer, span roster.Span, from roster.Period) (some []report.Digest, left roster.Span, next roster.Period) {
	for span.Last = min(span.Last, t.plan.Subregions()-1); span.First <= span.Last && len(some) < recallPage; {
		next = roster.MaxPeriods
		if s := span.First; t.goesTo(p, s) {
			own, until := t.ledger.CarriedFrom(s, from, recallPage)
			var passed []report.Digest
			passed, next = t.transit.between(s, from, until, recallPage)
			some = slices.Concat(some, own, passed)
		}
		if from = next; next == roster.MaxPeriods {
			span.First, from = span.First+1, 0
		}
	}
	return some, span, from
}
