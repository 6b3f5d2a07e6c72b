// Package outlet is a control process's end of its link to one gateway. It is a state machine with no clock: it
// hands each question to its host, and sends the replies in an order that lets no long one hold up the rest.
//
// Invariants:
//   - The host hears of a question only after it has arrived, so the probes that it sends for it are later than the query.
//   - At most a message.Window of long replies is under way. A pulse or a short reply waits behind no more than that.
//   - It keeps nothing but the open questions, and a break ends those. So a shard needs no gateway.
package outlet

import (
	"cmp"
	"maps"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
)

// Host is the process behind an outlet. No method may call back into the outlet before it returns.
type Host interface {
	// Pulse says how the process fares. It must not wait.
	Pulse() *message.Pulse
	// Answer begins to work on a question. The host later calls Reply or Refuse, unless it has called ended first.
	// The outlet calls ended once, when the question is refused or dropped, or its whole reply has been sent.
	Answer(q *message.Question) (ended func())
	// Send queues a message for the gateway.
	Send(m *message.Up)
}

// Outlet serves one link. It is not safe for concurrent use.
type Outlet struct {
	host Host
	// open has what ends each question that has yet to end, by its number.
	open map[uint64]func()
	// sending has the long replies that have bytes left to send.
	sending []remainder
	// credit is how many bytes of pieces may be sent before more are acknowledged.
	credit int
}

// remainder is what is left to send of one reply.
type remainder struct {
	number uint64
	bytes  []byte
}

// New returns the outlet for a link that has just come up.
func New(host Host) *Outlet {
	return &Outlet{host: host, open: map[uint64]func(){}, credit: message.Window}
}

// Receive takes the gateway's next message.
func (o *Outlet) Receive(m *message.Down) {
	switch {
	case m.Watch:
		o.host.Send(&message.Up{Pulse: o.host.Pulse()})
	case m.Question != nil:
		o.end(m.Question.Number)
		o.open[m.Question.Number] = o.host.Answer(m.Question)
	case m.Drop != 0:
		o.end(m.Drop)
	case m.Credit > 0:
		o.credit += m.Credit
		o.sendPieces()
	}
}

// Reply sends the reply to the question that the head names, unless that has ended. The body must not change afterwards.
func (o *Outlet) Reply(head message.Head, body []byte) {
	if o.open[head.Number] == nil {
		return
	}
	head.Size = len(body)
	if len(body) <= message.PieceSize {
		head.Body = body
		o.host.Send(&message.Up{Head: &head})
		o.end(head.Number)
		return
	}
	o.host.Send(&message.Up{Head: &head})
	o.sending = append(o.sending, remainder{head.Number, body})
	o.sendPieces()
}

// Refuse says why a question gets no reply, or no more of it, unless it has ended.
func (o *Outlet) Refuse(number uint64, why *api.Problem) {
	if o.open[number] != nil {
		o.host.Send(&message.Up{Refusal: &message.Refusal{Number: number, Problem: why}})
		o.end(number)
	}
}

// Close ends every question, since the link has broken.
func (o *Outlet) Close() {
	for _, number := range slices.Sorted(maps.Keys(o.open)) {
		o.end(number)
	}
}

// sendPieces sends what the credit allows, the reply with the fewest bytes left first.
func (o *Outlet) sendPieces() {
	for len(o.sending) > 0 && o.credit >= message.PieceSize {
		slices.SortStableFunc(o.sending, func(a, b remainder) int { return cmp.Compare(len(a.bytes), len(b.bytes)) })
		next := &o.sending[0]
		size := min(len(next.bytes), message.PieceSize)
		o.host.Send(&message.Up{Piece: &message.Piece{Number: next.number, Bytes: next.bytes[:size]}})
		o.credit -= size
		next.bytes = next.bytes[size:]
		if len(next.bytes) == 0 {
			o.end(next.number)
		}
	}
}

func (o *Outlet) end(number uint64) {
	ended := o.open[number]
	if ended == nil {
		return
	}
	delete(o.open, number)
	o.sending = slices.DeleteFunc(o.sending, func(r remainder) bool { return r.number == number })
	ended()
}
