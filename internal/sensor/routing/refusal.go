package routing

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// A radio acknowledges every frame, whether or not the relay will pass it on. So a relay that will not
// take a train says so with an empty wagon, and the sender, which has kept the digests, tries another.

const (
	// After insistAfter setbacks a sender has even a tired relay take what it can. It does so at once if it knows of none that is not tired.
	insistAfter = 2
	// maxRefusals is the most frames that a relay spends on turning one neighbour's train away.
	maxRefusals = 3
)

// standing is how a relay has answered one neighbour about one train.
type standing struct {
	// charged says that the train has been set against the neighbour's allowance, and over that it had none left.
	charged, over bool
	taken         bool
	refusals      int
	refusedAt     roster.Time
}

// takesOn reports whether the relay takes a neighbour's wagon, and turns the train away if not.
func (r *Router) takesOn(now roster.Time, p *passage, from transceiver.Addr, w *Wagon) bool {
	s := p.bringers[from]
	relayed := func(t Ticket) bool { return transceiver.OfSensor(t.Sensor()) != from }
	if !s.charged && (p.Rolls || slices.ContainsFunc(w.Load, relayed)) {
		s.charged, s.over = true, !r.carrier.allowances.take(now, from, r.fare())
	}
	s.taken = !s.over && (s.taken || w.Insists && r.canBeAsked(now, w) || r.Affords(now, wholeTrain))
	p.bringers[from] = s
	// The wagons that were already on their way need no answer of their own.
	if !s.taken && now.Sub(s.refusedAt) >= stuckWait && !r.carrier.allowances.keepsOn(now, from) {
		r.refuse(now, p, from)
	}
	return s.taken
}

// canBeAsked reports whether a tired relay would pass on enough of a train to be better than another try by its sender.
func (r *Router) canBeAsked(now roster.Time, w *Wagon) bool {
	if w.Train.Rolls {
		return r.room(now, w.Train) >= len(w.Rolls)
	}
	return r.room(now, w.Train) >= trainLoad/3
}

func (r *Router) refuse(now roster.Time, p *passage, bringer transceiver.Addr) {
	if s := p.bringers[bringer]; s.refusals < maxRefusals {
		s.refusals, s.refusedAt = s.refusals+1, now
		p.bringers[bringer] = s
		r.port.Transmit(transceiver.Frame{From: r.self, To: bringer, Payload: (&Wagon{Train: p.Train}).Encode()})
	}
}

// refuseAgain repeats a refusal that was not acknowledged, since a whole train depends on it.
func (r *Router) refuseAgain(now roster.Time, f transceiver.Frame) {
	w, _ := r.timetable.parse(now, r.here(now).x, f.Payload)
	if p := r.passageOf(w.Train); p != nil {
		r.refuse(now, p, f.To)
	}
}

// takeBack has the digests wait again that a relay has turned away.
func (r *Router) takeBack(now roster.Time, relay transceiver.Addr, t Train) {
	p := r.passageOf(t)
	if p == nil || !p.sentTo(relay) {
		return
	}
	for i := range p.underway {
		if d := &p.underway[i]; d.to == relay {
			d.refused = true
		}
	}
	p.recall(relay, p.handed[relay])
	p.handed[relay] = nil
	p.setbacks++
	r.dispatch(now, p)
}
