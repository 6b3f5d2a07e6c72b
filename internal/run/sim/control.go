package sim

import (
	"log/slog"
	"slices"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/budget"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/shard/outlet"
)

// controlHost runs a control node on the process's own clock. It is the
// message.Node that the process drives in true time.
type controlHost struct {
	front
	control *control.Node
	// going is its clock, as the daemon has it.
	going  func() roster.Time
	judge  *outlet.Judge
	pulses *outlet.Pulses
	// trunks are the links that fronts have opened to it.
	trunks   []*trunk
	tickedAt roster.Time
}

// asideTakes is how long background work lasts that runs without the lock. Messages and faults come meanwhile.
const asideTakes = 5 * time.Millisecond

func (h *controlHost) open() (_ message.Node, err error) {
	log := slog.New(slog.DiscardHandler)
	if h.sim.options.Log != nil {
		log = h.sim.options.Log.With("control", h.addr.Index)
	}
	monotonic := func() steady.Time { return steady.Start.Add(h.Elapsed()) }
	h.going = clock.KeepGoing(h.wall, monotonic)
	options := control.Options{
		Plan: h.plan, Index: h.addr.Index, Authority: h.authority, Public: h.sim.public, Revisions: h.credentials.book,
		Incarnation: h.incarnation(), Disk: h.mountCopy(), Origin: h.rollbacks, Out: h.process, Log: log, Monotonic: monotonic,
		Reopen: func() { h.laterAlone(0, h.life, h.reopen) },
		Go:     h.setAside, Turns: turn{h},
	}
	options.Withheld = func() bool { return h.cpu <= 0.5 } // the daemon finds that out within a second
	if core := h.core; core != nil {
		options.Worked = h.chargeBatch
		options.Grace = func() time.Duration { return core.grace(h.now) }
		options.Behind = func() time.Duration { return max(0, core.unread(h.now)-budget.UsualLag) }
	}
	if h.control, err = control.Open(h.time(), options); err != nil {
		return nil, err
	}
	h.judge = outlet.NewJudge(h.control)
	h.pulses = outlet.NewPulses(h.control, h.setAside)
	h.openCore()
	h.control.Listen(func(news []query.News) {
		if h.sim.options.News != nil {
			kept := slices.Clone(news)
			h.tell(func() { h.sim.options.News(kept) })
		}
		for _, st := range h.sim.streams {
			st.hear(h, news)
		}
	})
	return h, nil
}

func (h *controlHost) setAside(work func()) {
	h.later(asideTakes, h.life, func() {
		h.doOn(backgroundThread, func() {
			h.charge(priceOfAside)
			work()
		})
	})
}

func (h *controlHost) shard() int { return h.sim.Plan.Serves(h.addr.Index) }

// owns reports whether the process's plan has all these subregions of its shard, which ascend.
func (h *controlHost) owns(subregions []int) bool {
	return subregions[len(subregions)-1] < h.plan.Subregions()
}

func (h *controlHost) close() {
	h.closeCore()
	for _, t := range h.trunks {
		if !h.unplugged {
			t.front.at(t.up.arrivesAt, func() { t.breakUp(t.front.process) })
		}
	}
	turn{h}.Give()
	h.control, h.trunks = nil, nil
}

// forgetTrunk is for one whose front has hung up.
func (h *controlHost) forgetTrunk(t *trunk) {
	h.trunks = slices.DeleteFunc(h.trunks, func(other *trunk) bool { return other == t })
}

// serving reports whether a client that tried the process would stay with it.
func (h *controlHost) serving() bool {
	return h.running && !h.crashed && !h.faults.Paused() && h.control.Ready() && h.control.MayAnswer(h.time())
}

// time reads the process's clock.
func (h *controlHost) time() roster.Time {
	if !h.running || h.faults.Paused() {
		return h.wall()
	}
	return h.going()
}

func (h *controlHost) wall() roster.Time {
	return h.now.Add(h.faults.Troubles().ClockOffset(h.now))
}

// Receive leaves the work under the lock to other threads, as the daemon does, if that takes time.
func (h *controlHost) Receive(_ roster.Time, from message.Addr, m *message.Message) {
	if h.core == nil {
		h.control.Receive(h.time(), from, m)
		return
	}
	h.control.Arrive(h.time(), from, m, sizeOf(m))
	h.wakeCrews()
}

// sizeOf returns about how long a message's frame would be.
func sizeOf(m *message.Message) (size int) {
	for _, b := range m.SignedBatches() {
		size += len(b.Signed)
	}
	return size
}

// wakeCrews gives each a job, if there is work for it and it has none.
func (h *controlHost) wakeCrews() {
	wake := func(t thread, take func(roster.Time) bool) {
		if len(h.core.jobs[t]) == 0 {
			h.doOn(t, func() {
				take(h.time())
				h.wakeCrews()
			})
		}
	}
	fresh, backlog := h.control.Waiting()
	if fresh {
		wake(freshThread, h.control.TakeFresh)
	}
	if backlog {
		wake(backlogThread, h.control.TakeBacklog)
	}
}

func (h *controlHost) Synced(_ roster.Time, ticket uint64) { h.control.Synced(h.time(), ticket) }

// Tick pays for the upkeep of the time since the last. A process that has fallen behind leaves beats out.
func (h *controlHost) Tick(now roster.Time) {
	const beat = 100 * time.Millisecond
	h.charge(min(now.Sub(h.tickedAt), beat) * priceOfUpkeep / time.Second * time.Duration(h.plan.Followed(h.addr.Index).Len()))
	h.tickedAt = now
	h.control.Tick(h.time())
}

// Due is at once if the clock was stepped back under the node.
func (h *controlHost) Due() roster.Time {
	wait := h.control.Due().Sub(h.time())
	if wait <= 0 || wait > 2*clock.Tolerance {
		return h.now
	}
	if h.faults.Troubles().ClockStands(h.now) {
		wait = max(wait, 10*time.Millisecond) // it may get no nearer
	}
	return h.now.Add(max(wait, time.Microsecond))
}

func (h *controlHost) Connected(_ roster.Time, peer message.Addr) {
	h.control.Connected(h.time(), peer)
}

func (h *controlHost) Disconnected(_ roster.Time, peer message.Addr) {
	h.control.Disconnected(h.time(), peer)
}
