package sim

import (
	"log/slog"
	"time"

	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
)

// controlHost runs a control node on the process's own clock. It is the
// message.Node that the process drives in true time.
type controlHost struct {
	*process
	control *control.Node
	// going is its clock, as the daemon has it.
	going func() roster.Time
	// waiting is the queries that it has been given and has not answered.
	waiting []*request
}

// asideTakes is how long background work lasts that runs without the lock. Messages and faults come meanwhile.
const asideTakes = 5 * time.Millisecond

func (h *controlHost) open() (_ message.Node, err error) {
	log := slog.New(slog.DiscardHandler)
	if h.sim.options.Log != nil {
		log = h.sim.options.Log.With("control", h.addr.Index)
	}
	monotonic := func() steady.Time { return steady.Start.Add(h.sim.Elapsed()) }
	h.going = clock.KeepGoing(h.wall, monotonic)
	h.control, err = control.Open(h.time(), control.Options{
		Plan: h.plan, Index: h.addr.Index, Authority: h.sim.authority, Public: h.sim.public, Revisions: h.credentials.book,
		Incarnation: h.incarnation(), Disk: h.mountCopy(), Origin: h.rollbacks, Out: h.process, Log: log, Monotonic: monotonic,
		Reopen: func() { h.later(0, h.life, h.reopen) },
		Go:     func(work func()) { h.later(asideTakes, h.life, func() { h.do(work) }) },
	})
	if err != nil {
		return nil, err
	}
	h.control.Listen(func(news []query.News) {
		if h.sim.options.News != nil {
			h.sim.options.News(news)
		}
		for _, st := range h.sim.streams {
			st.hear(h, news)
		}
	})
	return h, nil
}

func (h *controlHost) shard() int { return h.sim.Plan.Serves(h.addr.Index) }

// owns reports whether the process's plan has all these subregions of its shard, which ascend.
func (h *controlHost) owns(subregions []int) bool {
	return subregions[len(subregions)-1] < h.plan.Subregions()
}

func (h *controlHost) close() {
	for _, r := range h.waiting {
		h.sim.after(0, func() { r.sendAgain(h) })
	}
	h.control, h.waiting = nil, nil
}

// serving reports whether a client that tried the process would stay with it.
func (h *controlHost) serving() bool {
	return h.running && !h.faults.Paused() && h.control.Ready() && h.control.MayAnswer(h.time())
}

// time reads the process's clock.
func (h *controlHost) time() roster.Time {
	if !h.running || h.faults.Paused() {
		return h.wall()
	}
	return h.going()
}

func (h *controlHost) wall() roster.Time {
	return h.sim.now.Add(h.faults.Troubles().ClockOffset(h.sim.now))
}

func (h *controlHost) Receive(_ roster.Time, from message.Addr, m *message.Message) {
	h.control.Receive(h.time(), from, m)
}

func (h *controlHost) Synced(_ roster.Time, ticket uint64) { h.control.Synced(h.time(), ticket) }

func (h *controlHost) Tick(roster.Time) { h.control.Tick(h.time()) }

// Due is at once if the clock was stepped back under the node.
func (h *controlHost) Due() roster.Time {
	wait := h.control.Due().Sub(h.time())
	if wait <= 0 || wait > 2*clock.Tolerance {
		return h.sim.now
	}
	if h.faults.Troubles().ClockStands(h.sim.now) {
		wait = max(wait, 10*time.Millisecond) // it may get no nearer
	}
	return h.sim.now.Add(max(wait, time.Microsecond))
}

func (h *controlHost) Connected(_ roster.Time, peer message.Addr) {
	h.control.Connected(h.time(), peer)
}

func (h *controlHost) Disconnected(_ roster.Time, peer message.Addr) {
	h.control.Disconnected(h.time(), peer)
}
