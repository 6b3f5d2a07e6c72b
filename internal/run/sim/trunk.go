package sim

import (
	"errors"
	"net/http"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/outlet"
)

// trunk is the link from a front's core to one life of a control process, whose outlet it hosts.
type trunk struct {
	front  *front
	far    *controlHost
	life   int
	outlet *outlet.Outlet
	// down belongs to the part of the control process, and up to that of the front.
	down, up trunkWay
}

type trunkWay struct {
	// arrivesAt is when the last message does.
	arrivesAt roster.Time
	// spoiled is set once a message has been lost, either way, so that no later one may arrive.
	spoiled bool
}

// Send implements gateway.Links.
func (f *front) Send(control int, m *message.Down) {
	t := f.trunks[control]
	if t == nil {
		far := f.sim.controls[control]
		t = &trunk{front: f, far: far, life: far.life}
		t.outlet = outlet.New(t)
		f.trunks[control] = t
		f.hand(far.part, func() {
			if t.farEndLives() {
				far.trunks = append(far.trunks, t)
			} else if far.life != t.life && !far.unplugged { // it has died in this window
				t.breakUp(far.process)
			}
		})
	}
	t.carry(f.process, t.far.process, &t.down, m, func() {
		if !t.farEndLives() {
			t.breakUp(t.far.process)
			return
		}
		t.far.doOn(peersThread, func() {
			t.far.charge(priceOfPacket)
			t.outlet.Receive(m)
		})
	})
}

// HangUp implements gateway.Links.
func (f *front) HangUp(control int) {
	if t := f.trunks[control]; t != nil {
		delete(f.trunks, control)
		t.spoil(f.process)
		f.hand(t.far.part, func() { t.far.forgetTrunk(t) })
	}
}

func (t *trunk) farEndLives() bool { return t.far.running && t.far.life == t.life }

func (t *trunk) isInUse() bool { return t.front.trunks[t.far.addr.Index] == t }

// carry calls arrive when a message has crossed. A cut loses it unnoticed, and a full line breaks the link.
func (t *trunk) carry(from, to *process, way *trunkWay, m any, arrive func()) {
	from.charge(priceOfPacket)
	var transit time.Duration
	if from != to {
		transit = minDelay + time.Duration(from.trunkRandom.Int64N(int64(delaySpread)))
	}
	from.cross(to, load{encode: func() []byte { return codec.Encode(m) }}, func(delay time.Duration, crosses bool) {
		if !crosses {
			to.after(0, func() { t.breakUp(to) })
			return
		}
		way.arrivesAt = max(way.arrivesAt, to.now.Add(delay+transit))
		to.at(way.arrivesAt, func() {
			switch {
			case from != to && (from.cutFrom(to) || from.unplugged || to.unplugged):
				t.spoil(to)
			case way.spoiled: // the first packet after a cut shows that the link has broken
				t.breakUp(to)
			default:
				arrive()
			}
		})
	})
}

// spoil is called in the part of one of the link's two processes.
func (t *trunk) spoil(at *process) {
	at.hand(t.far.part, func() { t.down.spoiled = true })
	at.hand(t.front.part, func() { t.up.spoiled = true })
}

// breakUp is spoil, and tells the front that the link has broken.
func (t *trunk) breakUp(at *process) {
	t.spoil(at)
	at.hand(t.front.part, func() {
		t.toFront(func() {
			t.front.HangUp(t.far.addr.Index)
			t.front.fan.Disconnected(t.front.steady(), t.far.addr.Index)
		})
	})
}

// toFront has the front do some work for the link, if that is still in use by then.
func (t *trunk) toFront(work func()) {
	if f := t.front; t.isInUse() {
		f.doOn(peersThread, func() {
			if t.isInUse() {
				f.charge(priceOfPacket)
				work()
				f.armCore()
			}
		})
	}
}

// Send implements outlet.Host.
func (t *trunk) Send(m *message.Up) {
	f := t.front
	t.carry(t.far.process, f.process, &t.up, m, func() {
		t.toFront(func() { f.fan.Receive(f.steady(), t.far.addr.Index, m) })
	})
}

// Pulse implements outlet.Host.
func (t *trunk) Pulse() *message.Pulse {
	return t.far.pulses.Next(t.far.time())
}

// Answer implements outlet.Host, as a server does but for its admission.
func (t *trunk) Answer(q *message.Question) (ended func()) {
	h := t.far
	h.later(0, h.life, func() {
		h.doOn(queryThread, func() {
			if err := t.answer(q); err != nil {
				t.outlet.Refuse(q.Number, err)
			}
		})
	})
	return func() {}
}

func (t *trunk) answer(question *message.Question) *api.Problem {
	h := t.far
	var q join.Share // an offer's query reads as one too
	if err := codec.DecodeOwn(question.Body, &q); err != nil {
		h.fail(errors.Join(errors.New("a question cannot be read"), err))
	}
	switch q.Delay(question.Waited); {
	case !h.serving() || !h.owns(q.Subregions):
		return &api.Problem{Status: http.StatusServiceUnavailable}
	case q.DatedWrongly(h.time(), clock.Tolerance):
		return &api.Problem{Status: http.StatusUnprocessableEntity}
	}
	head := message.Head{Number: question.Number, Subregions: h.plan.SubregionsAt(h.time())}
	offer := func(q *query.Query) roster.Time { return h.control.WatermarkFor(h.time(), q) }
	if question.Kind == join.OfferKind {
		t.outlet.Reply(head, codec.Encode(offer(&q.Query)))
		return nil
	}
	q.Settle(offer)
	h.answer(q.Query, func(a, plain *api.Answer) {
		verdict := h.judge.Of(h.time(), a)
		head.Rank, head.Doubts = verdict.Rank, verdict.Doubts
		query.Abridge(h.plan, &q.Query, a)
		body := join.AppendPacked(nil, a, nil)
		if plain != nil {
			h.tell(func() { h.sim.notePlain(body, plain) })
		}
		t.outlet.Reply(head, body)
	})
	return nil
}
