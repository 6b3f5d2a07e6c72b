package sim

import (
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// front is the part of a gateway or a control process that takes queries. It runs the real core, and the real joining of replies.
type front struct {
	*process
	// own is nil for a gateway.
	own *controlHost
	// fan and trunks are of the present life.
	fan        *gateway.Core
	trunks     map[int]*trunk
	coreTickAt steady.Time
	// taken has the queries that it has yet to answer.
	taken []*exchange
}

func (f *front) openCore() {
	f.trunks, f.coreTickAt = map[int]*trunk{}, steady.Never
	f.fan = gateway.New(gateway.Options{Links: f, Deadline: f.plan.Deadline, Replicas: func(shard int) []int {
		return gateway.InOrder(f.plan, shard, f.site)
	}})
}

// closeCore follows the death of the process. The windows and watermarks of its queries die with it, and their clients ask another.
func (f *front) closeCore() {
	for _, h := range f.sim.controls {
		f.HangUp(h.addr.Index)
	}
	for _, x := range f.taken {
		x.abandon()
		f.sim.after(0, x.askAnother)
	}
	f.fan, f.taken = nil, nil
}

// armCore schedules the core's next Tick, unless one comes sooner already.
func (f *front) armCore() {
	due := f.fan.Due()
	if due >= f.coreTickAt {
		return
	}
	f.coreTickAt = due
	f.later(due.Sub(f.steady()), f.life, func() {
		if f.coreTickAt == due {
			f.doOn(timerThread, func() {
				f.coreTickAt = steady.Never
				f.fan.Tick(f.steady())
				f.armCore()
			})
		}
	})
}

// time reads the process's clock.
func (f *front) time() roster.Time {
	if f.own != nil {
		return f.own.time()
	}
	return f.now
}

// fanOut has the query answered by its shards. The joiner waits for them as it does in a server, so it runs as a coroutine.
func (x *exchange) fanOut() {
	f := x.entry
	var err error
	next, stop := iter.Pull(func(yield func(*gateway.Request) bool) {
		joiner := join.Joiner{Front: joinFront{x, yield}, Plan: f.plan, Places: &f.places, Patience: time.Duration(f.plan.Replicas+1) * f.plan.Deadline}
		if x.round != nil && join.IsNational(f.plan, x.whole.Subregions, x.whole.To) {
			joiner.Due = x.whole.To.Add(joiner.Patience + storageTrips*f.longestTrip())
		}
		const unlimited = 1 << 30
		x.joiner, x.Answer = &joiner, new(api.Answer)
		err = joiner.Answer(x.whole, join.Limits{Answer: unlimited, Replies: unlimited}, x.Answer, nil)
	})
	x.abandon = stop
	var step func()
	step = func() {
		request, more := next()
		if !more {
			x.conclude(err)
			return
		}
		f.fan.Begin(f.steady(), request, func(result *gateway.Result) {
			x.result = result
			f.later(0, f.life, func() { f.doOn(queryThread, step) })
		})
		f.armCore()
	}
	f.doOn(queryThread, step)
}

// storageTrips is how many round trips to storage a server allows a national stream's round, beyond its patience.
const storageTrips = 3

// longestTrip returns the longest round trip to storage that the process knows of.
func (f *front) longestTrip() time.Duration {
	if f.own != nil {
		return max(f.own.control.RoundTrip(), f.fan.RoundTrip())
	}
	return f.fan.RoundTrip()
}

// joinFront is a join.Front for one exchange.
type joinFront struct {
	*exchange
	yield func(*gateway.Request) bool
}

var errAbandoned = errors.New("the process has died")

func (j joinFront) Now() roster.Time { return j.entry.time() }

func (j joinFront) Unchecked(now roster.Time) roster.Time {
	if own := j.entry.own; own != nil {
		return own.control.Unchecked(now)
	}
	return now
}

func (j joinFront) Offer(shards []int) roster.Time {
	return j.entry.fan.Offer(j.entry.steady(), shards)
}

func (j joinFront) ShortOfCPU() bool { return false }

func (j joinFront) Hold(*api.Answer, *excerpt.List, int64) error { return nil }

func (j joinFront) Ask(r *gateway.Request) (*gateway.Result, error) {
	if j.result != nil && j.result.Kind == join.AnswerKind && j.joiner.Hasty(j.Answer, j.whole.Watermark) {
		j.checkHasty()
	}
	if !j.yield(r) {
		return nil, errAbandoned
	}
	return j.result, nil
}

// gatewayHost is a gateway process.
type gatewayHost struct{ front }

func (h *gatewayHost) open() (message.Node, error) {
	h.openCore()
	h.followPlan()
	return nil, nil
}

// latestPlan returns the latest that a control process runs under. A gateway learns that from their revisions.
func (h *gatewayHost) latestPlan() *roster.Plan {
	latest := h.plan
	for _, c := range h.sim.controls {
		if c.running && c.plan.Edition() > latest.Edition() {
			latest = c.plan
		}
	}
	return latest
}

// followPlan is the conductor's work.
func (h *gatewayHost) followPlan() {
	h.plan = h.latestPlan()
	for shard := range h.plan.Shards() {
		h.fan.Watch(h.steady(), shard)
	}
	h.armCore()
	h.laterAlone(time.Second, h.life, h.lookAtPlans)
}

// lookAtPlans waits for a gateway that is stopped.
func (h *gatewayHost) lookAtPlans() {
	h.doOn(timerThread, func() {
		life := h.life
		h.tell(func() {
			if h.life == life {
				h.followPlan()
			}
		})
	})
}

func (h *gatewayHost) close() { h.closeCore() }

func (h *gatewayHost) retune() { h.takeSiteLink() }

// serving reports whether a client that tried the gateway would stay with it. One whose clock is wrong finds that out from the pulses.
func (h *gatewayHost) serving() bool {
	if !h.running || h.faults.Paused() || h.faults.Troubles().ClockOffset(h.now) != 0 {
		return false
	}
	return slices.ContainsFunc(h.fan.Reach(h.steady()).States, func(s gateway.State) bool { return s.Heard && s.Rank < message.Starting })
}

// gatewayFor returns the one to which a control process passes a query, or nil if it answers that itself.
// It answers for its own shard and those beside it, and for any while no gateway serves. It tries those of its own site first.
func (s *Simulation) gatewayFor(entry *controlHost, q api.Query) *front {
	shards, own := entry.plan.Shards(), entry.shard()
	isFar := func(subregion int) bool {
		ahead := (entry.plan.ShardOf(subregion) - own + shards) % shards
		return ahead > 1 && ahead < shards-1
	}
	subregions := q.Subregions
	if len(subregions) == 0 && len(s.gateways) > 0 {
		subregions = api.Span(0, entry.plan.Subregions()-1)
	}
	if !slices.ContainsFunc(subregions, isFar) {
		return nil
	}
	for _, atOwnSite := range []bool{true, false} {
		for i := range s.gateways {
			if h := s.gateways[(s.turn+i)%len(s.gateways)]; (h.site == entry.site) == atOwnSite && h.serving() {
				return &h.front
			}
		}
	}
	return nil
}
