package radiohost

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/agenda"
	"example.com/levee/internal/world/radiosim"
)

const (
	// giveUp is how long a unicast takes to fail while there is no radio process.
	giveUp = 50 * time.Millisecond
	// maxUnsettled bounds one station's unicasts at a radio that has stopped answering.
	maxUnsettled = 512
)

// stations runs the stations of one process against their radio. They keep
// running while it is away, and their frames are then lost.
type stations struct {
	// lock covers the rest, and is held during every call on a station.
	lock  sync.Locker
	ports []port
	// index finds a port by its address.
	index map[transceiver.Addr]int32
	out   outbox
	// lag is nil for a gateway. A storage node may be slow or have a wrong
	// clock, so its time is never compared with the radio's.
	lag   *lagTally
	clock func() roster.Time
	// events is nil for a gateway.
	events SensorEvents

	now      roster.Time
	alarms   *agenda.Alarms
	failures agenda.Queue[failure]
	// timer is nil while the stations are not running.
	timer *bell.Timer[roster.Time]
	// heardAt is when the radio's last packet came, and warnedAt when it last said that it is overloaded, or 0.
	heardAt, warnedAt roster.Time
	// held is how long the radio has held the record that a gateway is being given.
	held time.Duration
	// handling is set during a batch of calls, after which one write sends their frames.
	handling bool
}

// port is a station's transceiver.Port.
type port struct {
	host    *stations
	station transceiver.Station
	addr    transceiver.Addr
	index   int32
	// flash is the time that is yet to be charged. It waits for the next frame, to cost no packet of its own.
	flash time.Duration
	cut   radiosim.Cut
	spare bool
	// unsettled is the unicasts whose outcome the radio owes, oldest first.
	unsettled []transceiver.Frame
}

// failure is a unicast that no radio will report on.
type failure struct {
	port *port
	// sender is the station that the port had then.
	sender transceiver.Station
	frame  transceiver.Frame
}

func newStations(lock sync.Locker, addrs []transceiver.Addr) *stations {
	h := &stations{
		lock: lock, clock: clock, ports: make([]port, len(addrs)),
		index: make(map[transceiver.Addr]int32, len(addrs)), alarms: agenda.NewAlarms(len(addrs)),
	}
	for i, addr := range addrs {
		h.ports[i], h.index[addr] = port{host: h, addr: addr, index: int32(i)}, int32(i)
	}
	return h
}

// Transmit implements transceiver.Port.
func (p *port) Transmit(f transceiver.Frame) {
	if p.flash > 0 {
		p.host.out.add(&record{kind: flashed, station: p.addr, number: uint32(p.flash.Microseconds())})
		p.flash = 0
	}
	h := p.host
	switch unicast := f.To != transceiver.Broadcast; {
	case h.out.conn != nil && len(p.unsettled) < maxUnsettled:
		h.out.add(&record{kind: transmit, station: p.addr, frame: f, at: h.time()})
		if unicast {
			p.unsettled = append(p.unsettled, f)
		}
	case unicast:
		h.failures.Add(h.time().Add(giveUp), failure{p, p.station, f})
	}
	if !h.handling && h.timer != nil {
		h.timer.Set(0) // so that a run of frames goes in one write
	}
}

// WakeAt implements transceiver.Port.
func (p *port) WakeAt(t roster.Time) {
	p.host.alarms.Set(int(p.index), max(t, p.host.time()))
	p.host.settle()
}

// time stands still during a batch. If the clock has been set back, all that
// waits for it falls due at once.
func (h *stations) time() roster.Time {
	if h.handling {
		return h.now
	}
	before := h.now
	h.now = h.clock()
	if h.now < before {
		h.heardAt = 0
		for i := range h.ports {
			if h.ports[i].station != nil {
				h.alarms.Set(i, h.now)
			}
		}
		waiting := h.failures
		for h.failures = (agenda.Queue[failure]{}); waiting.Len() > 0; {
			_, f := waiting.Pop()
			h.failures.Add(h.now, f)
		}
	}
	return h.now
}

// settle sends the frames that wait and sets the timer, unless a batch is under way.
func (h *stations) settle() {
	if h.handling || h.timer == nil {
		return
	}
	h.out.flush()
	// Timers run a tick late, so that most go with a batch that comes anyway.
	due := min(h.alarms.Due(), h.failures.Due())
	if due != roster.Never {
		due = max(due, h.heardAt.Add(tick/2)).Add(tick)
	}
	h.timer.Move(due)
}

// batch calls do, and then the stations whose timers are due.
func (h *stations) batch(do func() error) error {
	h.lock.Lock()
	defer h.lock.Unlock()
	if h.timer == nil {
		return nil
	}
	now := h.time()
	h.handling = true
	err := do()
	for h.failures.Due() <= now {
		_, f := h.failures.Pop()
		if f.sender == f.port.station {
			f.sender.Sent(now, f.frame, false)
		}
	}
	for due := h.alarms.Due(); due <= now; due = h.alarms.Due() {
		if i, rings := h.alarms.Pop(); rings {
			h.lag.add(now.Sub(due))
			h.ports[i].station.Wake(now)
		}
	}
	h.lag.report(now, &h.out)
	h.handling = false
	h.settle()
	return err
}

// run powers the stations on and keeps them on the air until ctx ends. It
// calls connected in the batch that attaches them.
func (h *stations) run(ctx context.Context, dial Dial, zone int, log *slog.Logger, connected func()) error {
	timer, err := bell.New(ctx, h.clock, func() { _ = h.batch(func() error { return nil }) })
	if err != nil {
		return err
	}
	h.lock.Lock()
	if h.timer = timer; h.events != nil {
		h.settle() // sensors that were halted go on at once
	}
	h.lock.Unlock()
	// Power comes on after the first dial, so that the first frames are not lost needlessly.
	powerOn := sync.OnceFunc(func() {
		for i := range h.ports {
			if p := &h.ports[i]; p.station != nil {
				p.station.Wake(h.now)
			}
		}
	})
	Dial(func(ctx context.Context, zone int) (net.Conn, error) {
		conn, err := dial(ctx, zone)
		return conn, h.batch(func() error {
			if err == nil {
				h.connect(conn)
			}
			powerOn()
			if err == nil {
				connected()
			}
			return err
		})
	}).keep(ctx, zone, log, h.serve)

	h.lock.Lock()
	defer h.lock.Unlock()
	h.timer = nil
	return nil
}

func (h *stations) connect(conn net.Conn) {
	h.out = outbox{conn: conn}
	for i := range h.ports {
		if p := &h.ports[i]; p.station != nil {
			p.attach()
		} else if p.spare {
			h.out.add(&record{kind: shelved, station: p.addr})
		}
	}
}

func (p *port) attach() {
	cut := p.cut
	if p.station == nil {
		cut = radiosim.Severed
	}
	p.host.out.add(&record{kind: attach, station: p.addr, number: uint32(cut)})
}

func (h *stations) serve(conn net.Conn) error {
	err := receive(conn, func(packet []byte) error {
		return h.batch(func() error {
			h.heardAt = h.now
			return decode(packet, h.obey)
		})
	})
	return h.batch(func() error {
		h.out = outbox{}
		for i := range h.ports {
			p := &h.ports[i]
			for _, f := range p.unsettled {
				h.failures.Add(h.now, failure{p, p.station, f})
			}
			p.unsettled = nil
		}
		return err
	})
}

func (h *stations) obey(rec *record) error {
	switch {
	case h.events == nil:
	case rec.kind == enrolled:
		h.events.Install(h.now, roster.SensorID(rec.station))
		return nil
	case rec.kind == overloaded:
		h.warnedAt = h.now
		return nil
	case rec.kind == flat:
		h.events.RunOut(h.now, roster.SensorID(rec.station))
		return nil
	}
	if h.lag == nil {
		h.held = time.Duration(rec.at)
		defer func() { h.held = 0 }()
	}
	late := h.now.Sub(rec.at)
	h.lag.add(late)
	fresh := h.lag == nil || late < stale
	switch rec.kind {
	case hear:
		for rest := rec.hearers; fresh && len(rest) > 0; rest = rest[4:] {
			if p := h.port(transceiver.Addr(order.Uint32(rest))); p != nil {
				p.station.Hear(h.now, rec.frame)
			}
		}
	case sent:
		if p := h.port(rec.station); p != nil {
			p.settled(rec.frame, rec.number&1 != 0, time.Duration(rec.number&0xffffff>>1)*time.Microsecond, uint8(rec.number>>24))
		}
	default:
		return fmt.Errorf("the radio sent a record of kind %d", rec.kind)
	}
	return nil
}

func (h *stations) port(addr transceiver.Addr) *port {
	if i, ok := h.index[addr]; ok && h.ports[i].station != nil {
		return &h.ports[i]
	}
	return nil
}

// settled gives the station back its own frame, not the radio's copy.
func (p *port) settled(copied transceiver.Frame, acknowledged bool, airtime time.Duration, used uint8) {
	if i := slices.IndexFunc(p.unsettled, func(f transceiver.Frame) bool { return sameFrame(f, copied) }); i >= 0 {
		f := p.unsettled[i]
		f.Airtime, f.Used = airtime, used
		p.unsettled = slices.Delete(p.unsettled, i, i+1)
		p.station.Sent(p.host.now, f, acknowledged)
	}
}
