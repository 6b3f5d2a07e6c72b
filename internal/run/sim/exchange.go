package sim

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/shard/view"
)

// exchange is a query on its way. It belongs to its entry's part from begin until that hands it back to the conductor.
type exchange struct {
	sim *Simulation
	loadgen.Exchange
	entry *front
	whole query.Query
	// round is set if it is a stream's.
	round *streamRound
	// These are set while it is with other shards than its entry's. result has their latest replies.
	joiner *join.Joiner
	result *gateway.Result
	// abandon ends its work at an entry that has died.
	abandon func()
	done    func(*loadgen.Exchange)
}

// askAt gives a query to one control process, which may pass it on to a gateway.
func (s *Simulation) askAt(entry *controlHost, q loadgen.Query, done func(*loadgen.Exchange)) {
	s.newExchange(q, done).sendTo(entry)
}

func (s *Simulation) newExchange(q loadgen.Query, done func(*loadgen.Exchange)) *exchange {
	return &exchange{sim: s, Exchange: loadgen.Exchange{Query: q, Due: s.now, Sent: s.now}, done: done}
}

func (x *exchange) sendTo(entry *controlHost) {
	if entry == nil {
		x.Answer, x.Error = nil, "no control process is ready"
		x.Received = x.sim.now
		x.done(&x.Exchange)
	} else if passedTo := x.sim.gatewayFor(entry, x.Query.Query); passedTo != nil && x.round == nil {
		x.sim.hand(passedTo.part, func() { x.begin(passedTo) })
	} else {
		x.sim.hand(entry.part, func() { x.begin(&entry.front) })
	}
}

// askAnother follows the death of its entry. A stream's round dies with that.
func (x *exchange) askAnother() {
	if x.round != nil {
		x.sendTo(nil)
		return
	}
	if own := x.entry.own; own != nil {
		if twin := x.sim.replicaFrom(own.shard(), own.site, false); twin != nil {
			x.sendTo(twin)
			return
		}
	}
	x.sendTo(x.sim.entry())
}

// begin has a process set the window by its own clock, and answer.
func (x *exchange) begin(entry *front) {
	x.entry, x.Server, x.GatewaySite, x.result, x.abandon = entry, nil, nil, nil, func() {}
	if entry.own != nil {
		x.Server = &entry.addr.Index
	} else {
		x.GatewaySite = &entry.site
	}
	now := entry.time()
	var err error
	x.whole, err = query.Resolve(entry.plan, x.Query.Query, now, view.WatermarkAt(entry.plan, now))
	if err != nil {
		x.conclude(err)
		return
	}
	if x.round != nil {
		x.whole.Sheets, x.whole.Held, x.whole.HeldGaps = true, sheet.MarksOf(x.round.held), sheet.MarksOfEach(x.round.heldGaps)
	}
	x.whole.Sliding = x.Query.Last != 0
	shares := query.Split(entry.plan, x.whole.Subregions)
	switch own := entry.own; {
	case !entry.running:
		entry.tell(x.askAnother)
	case own != nil && len(shares) == 1 && shares[0].Shard == own.shard():
		entry.taken = append(entry.taken, x)
		x.answerAlone(own)
	default:
		entry.taken = append(entry.taken, x)
		x.fanOut()
	}
}

// answerAlone is for a query about the shard of the process that has taken it.
func (x *exchange) answerAlone(h *controlHost) {
	x.whole.Watermark = h.control.WatermarkFor(h.time(), &x.whole)
	h.doOn(queryThread, func() {
		h.answer(x.whole, func(a, plain *api.Answer) {
			if x.Answer = a; x.round != nil {
				x.round.plain = plain
			}
			x.conclude(nil)
		})
	})
}

// answer calls done with the shard's parts once its probes have been answered. plain is nil but for a stream's round, if the simulation wants that.
func (h *controlHost) answer(q query.Query, done func(a, plain *api.Answer)) {
	var pending *control.PendingQuery
	read := func() {
		a := pending.Answer()
		h.charge(time.Duration(len(a.Subregions))*priceOfPart + time.Duration(len(a.Readings))*priceOfRow)
		if !q.Sheets || h.sim.options.Labelled == nil {
			done(a, nil)
			return
		}
		plain := q
		plain.Sheets = false
		done(a, pending.For(plain).Answer())
	}
	// The callback runs under the node's lock, so the answer is read afterwards.
	pending = h.control.Begin(h.time(), q, func() { h.later(0, h.life, func() { h.doOn(queryThread, read) }) })
}

// conclude gives the client the answer, or else the reason why there is none.
func (x *exchange) conclude(err error) {
	x.entry.taken = slices.DeleteFunc(x.entry.taken, func(other *exchange) bool { return other == x })
	if err != nil {
		x.Answer, x.Error = nil, err.Error()
	} else {
		x.concludeRound()
		query.Conclude(x.sim.Plan, x.Query.Query, x.Answer)
	}
	x.Received = x.entry.now
	x.entry.tell(func() {
		if err == nil {
			x.concludePlain()
		}
		x.done(&x.Exchange)
	})
}

// checkHasty has the checker judge an answer that is about to be asked for again, though no client gets it.
func (x *exchange) checkHasty() {
	x.concludeRound()
	query.Conclude(x.sim.Plan, x.Query.Query, x.Answer)
	x.listRows()
	hasty, s := x.Exchange, x.sim
	hasty.Answer, hasty.Received = new(*x.Answer), x.entry.now
	*x.Answer = api.Answer{} // or the next round would reuse its lists
	x.entry.tell(func() { s.judge(func() { s.checker.Hasty(&hasty) }) })
}
