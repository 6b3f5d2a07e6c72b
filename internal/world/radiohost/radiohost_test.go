package radiohost

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/radiosim"
)

var quiet = slog.New(slog.DiscardHandler)

// levee is two zones of one subregion, with fixed sensors and no loss, on real sockets.
type levee struct {
	Layout
	t         *testing.T
	ca        transport.CA
	medium    radiosim.Options
	addresses sync.Map
	// west and east are in range of each other, across the border.
	west, east transceiver.Addr
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newLevee(t *testing.T) *levee { return newLeveeWith(t, roster.LowPower) }

func newLeveeWith(t *testing.T, mac roster.MAC) *levee {
	c := roster.DefaultConfig(clock()/1e6*1e6, 2)
	c.TransmitBudget, c.MAC = 0, mac
	plan := must(roster.NewPlan(c))
	l := &levee{Layout: Layout{plan, 1}, t: t, ca: must(transport.NewCA())}
	l.medium = radiosim.Options{Field: must(field.New(plan, 1, field.Mobility{}, nil)), Config: radiosim.DefaultConfig()}
	l.medium.Config.Loss = 0
	l.west, l.east = l.nearest(0, plan.Length), l.nearest(1, plan.Length)
	return l
}

func (l *levee) nearest(home int, x float64) transceiver.Addr {
	distance := func(id roster.SensorID) float64 {
		fix := l.medium.Field.Locate(id, l.Plan.Start)
		return math.Hypot(fix.X-x, fix.Y-l.Plan.Width/2)
	}
	return transceiver.OfSensor(slices.MinFunc(l.Plan.Members(home), func(a, b roster.SensorID) int { return int(1000 * (distance(a) - distance(b))) }))
}

func (l *levee) links(who message.Addr, listener net.Listener) (*transport.Links, Dial) {
	links := must(transport.New(transport.Options{
		Identity: must(l.ca.Issue(who)), Listener: listener, Log: quiet,
		Handler: transport.Handler{Accept: func(message.Addr) bool { return true }},
		Resolve: func(to message.Addr) (string, error) {
			if address, up := l.addresses.Load(to.Index); up {
				return address.(string), nil
			}
			return "", fmt.Errorf("%v is down", to)
		},
	}))
	return links, func(ctx context.Context, zone int) (net.Conn, error) {
		return links.DialStream(ctx, message.Addr{Role: message.Radio, Index: zone})
	}
}

// start runs a process until the returned function is called, or the test ends.
func (l *levee) start(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			l.t.Error(err)
		}
	})
	l.t.Cleanup(stop)
	return stop
}

func (l *levee) radio(zone int) (stop func()) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	l.addresses.Store(zone, listener.Addr().String())
	links, dial := l.links(message.Addr{Role: message.Radio, Index: zone}, listener)
	return l.start(func(ctx context.Context) error {
		context.AfterFunc(ctx, func() { l.addresses.CompareAndDelete(zone, listener.Addr().String()) })
		return RunRadio(ctx, RadioOptions{l.Layout, zone, l.medium, links.ListenForStreams(), dial, quiet})
	})
}

// sensors runs pingers in one process. The first sends to the target, and the rest only listen.
func (l *levee) sensors(target transceiver.Addr, addrs ...transceiver.Addr) (pingers []*pinger, stop func()) {
	var ids []roster.SensorID
	for _, addr := range addrs {
		ids, pingers = append(ids, roster.SensorID(addr)), append(pingers, &pinger{t: l.t, self: addr, target: addr})
	}
	pingers[0].target = target
	_, dial := l.links(message.Addr{Role: message.Sensors, Index: int(addrs[0])}, nil)
	return pingers, l.start(func(ctx context.Context) error {
		return runSensors(ctx, SensorsOptions{l.Layout, ids, dial, quiet}, func(id roster.SensorID, port transceiver.Port) transceiver.Station {
			p := pingers[slices.Index(ids, id)]
			p.port = port
			return p
		})
	})
}

func runSensors(ctx context.Context, o SensorsOptions, build func(roster.SensorID, transceiver.Port) transceiver.Station) error {
	sensors, err := NewSensors(o)
	if err != nil {
		return err
	}
	for _, id := range o.Sensors {
		addr := transceiver.OfSensor(id)
		sensors.Attach(clock(), addr, build(id, sensors.Port(addr)))
	}
	return sensors.Run(ctx, nil)
}

// pinger keeps one unicast under way, and so stalls if an outcome is ever lost.
type pinger struct {
	t            *testing.T
	port         transceiver.Port
	self, target transceiver.Addr
	out          []byte

	mu                   sync.Mutex
	heard, acked, failed int
	// toldUse counts the outcomes that said how much of the budget is used.
	toldUse int
}

func (p *pinger) Wake(now roster.Time) {
	if p.out == nil && p.target != p.self {
		p.out = []byte("ping")
		p.port.Transmit(transceiver.Frame{From: p.self, To: p.target, Payload: p.out})
		if p.target == transceiver.Broadcast {
			p.out = nil
			p.port.WakeAt(now.Add(20 * time.Millisecond))
		}
	}
}

func (p *pinger) Hear(_ roster.Time, f transceiver.Frame) {
	if string(f.Payload) != "ping" || f.To != p.self && f.To != transceiver.Broadcast {
		p.t.Errorf("%d heard %+v", p.self, f)
	}
	p.count(&p.heard, 1)
}

func (p *pinger) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if p.out == nil || &f.Payload[0] != &p.out[0] {
		p.t.Errorf("%d was told the outcome of a frame that is not under way", p.self)
	}
	if f.Airtime > time.Second {
		p.t.Errorf("%d was told of %v on the air", p.self, f.Airtime)
	}
	p.count(&p.toldUse, min(1, int(f.Used)))
	if p.out = nil; acknowledged {
		p.count(&p.acked, 1)
	} else {
		p.count(&p.failed, 1)
	}
	p.port.WakeAt(now.Add(5 * time.Millisecond))
}

func (p *pinger) count(counter *int, add int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	*counter += add
	return *counter
}

// await returns once one of the pinger's counters has risen by five.
func (p *pinger) await(what string, counter *int) {
	p.t.Helper()
	from := p.count(counter, 0)
	eventually(p.t, what, func() bool { return p.count(counter, 0) >= from+5 })
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for patience := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(patience) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestFramesCrossTheBorderThroughRestarts(t *testing.T) {
	l := newLevee(t)
	senders, _ := l.sensors(l.east, l.west)
	west := senders[0]
	west.await("failures before any radio is up", &west.failed)

	hearers, stopEast := l.sensors(l.east, l.east)
	stops := []func(){l.radio(0), l.radio(1)}
	works := func(when string) {
		west.await("acknowledgements "+when, &west.acked)
		hearers[0].await("deliveries "+when, &hearers[0].heard)
	}
	works("at first")
	for zone, stop := range stops {
		stop()
		west.await(fmt.Sprint("failures without radio ", zone), &west.failed)
		l.radio(zone)
		works(fmt.Sprint("after the restart of radio ", zone))
	}
	stopEast()
	west.await("failures without the addressee's process", &west.failed)
	hearers, _ = l.sensors(l.east, l.east)
	works("after the restart of the addressee's process")
}

func TestASensorsProcessIsToldHowMuchOfItsBudgetIsUsed(t *testing.T) {
	l := newLevee(t)
	l.medium.Field.Plan().TransmitBudget = 0.01
	l.radio(0)
	senders, _ := l.sensors(l.east, l.west)
	senders[0].await("word of the budget", &senders[0].toldUse)
}

func TestBroadcastsFiguresAndMap(t *testing.T) {
	l := newLevee(t)
	l.radio(0)
	stop := l.radio(1)
	var all []transceiver.Addr
	for _, id := range l.Plan.Members(1) {
		all = append(all, transceiver.OfSensor(id))
	}
	hearers, _ := l.sensors(all[0], all...)
	l.sensors(transceiver.Broadcast, l.west)
	from := l.medium.Field.Locate(roster.SensorID(l.west), 0)
	for _, inRange := range []bool{true, false} {
		for _, p := range hearers {
			fix := l.medium.Field.Locate(roster.SensorID(p.self), 0)
			switch d := math.Hypot(fix.X-from.X, fix.Y-from.Y); {
			case inRange && d < l.Plan.Range-1:
				eventually(t, "a broadcast heard in range", func() bool { return p.count(&p.heard, 0) > 5 })
			case !inRange && d > l.Plan.Range+1 && p.count(&p.heard, 0) > 0:
				t.Errorf("sensor %d heard from %.0f m away", p.self, d)
			}
		}
	}

	_, dial := l.links(message.Addr{Role: message.Control}, nil)
	client := Client{l.Layout, dial}
	eventually(t, "figures from both zones", func() bool {
		f := must(client.Figures(t.Context()))
		return f.SentBytes > 0 && f.ReceivedBytes > f.SentBytes && f.LagMaxMs > 0
	})
	if view := must(client.Map(t.Context(), 1)); len(view.Sensors) != 200 || !view.Sensors[0].OnAir {
		t.Errorf("the map has %d sensors", len(view.Sensors))
	}
	stop()
	if f, err := client.Figures(t.Context()); err == nil || f.SentBytes == 0 {
		t.Errorf("with a radio down: %d bytes and error %v, want the other's figures and an error", f.SentBytes, err)
	}
}

func TestGatewayOutlastsCutsAndWrongClocks(t *testing.T) {
	l := newLevee(t)
	stop := l.radio(1)
	var lock sync.Mutex
	_, dial := l.links(message.Addr{Role: message.Storage, Index: 1}, nil)
	gateway := NewGateway(GatewayOptions{l.Layout, 1, dial, &lock, quiet})
	var skew atomic.Int64
	gateway.host.clock = func() roster.Time { return clock() + roster.Time(skew.Load()) }
	x, _ := l.Plan.StorageAt(1)
	sensor := l.nearest(1, x)
	storage := &pinger{t: t, port: gateway.Port(), self: transceiver.OfStorage(1), target: sensor}
	l.start(func(ctx context.Context) error { return gateway.Run(ctx, storage) })
	hearers, _ := l.sensors(storage.self, sensor)
	for _, wrong := range []time.Duration{0, time.Hour, -time.Hour} {
		skew.Store(int64(wrong))
		storage.await(fmt.Sprint("acknowledgements with a clock off by ", wrong), &storage.acked)
		storage.await(fmt.Sprint("frames heard with a clock off by ", wrong), &storage.heard)
	}
	cut := func(c radiosim.Cut) {
		lock.Lock()
		defer lock.Unlock()
		gateway.SetCut(c)
	}

	cut(radiosim.Deaf)
	storage.await("failures while deaf", &storage.failed)
	acked := storage.count(&storage.acked, 0)
	stop()
	l.radio(1)
	hearers[0].await("deliveries from a deaf gateway", &hearers[0].heard)
	if storage.count(&storage.acked, 0) != acked {
		t.Error("the radio's restart healed the cut")
	}
	cut(0)
	storage.await("acknowledgements once healed", &storage.acked)
}

func TestStorageCanOnlyBeItsOwnGateway(t *testing.T) {
	l := newLevee(t)
	l.ZoneSize = 2
	l.radio(0)
	_, dial := l.links(message.Addr{Role: message.Storage, Index: 1}, nil)
	for name, rec := range map[string]record{
		"attach a sensor":        {kind: attach, station: 5},
		"attach another gateway": {kind: attach, station: transceiver.OfStorage(0)},
		"transmit unattached":    {kind: transmit, station: transceiver.OfStorage(1)},
		"pose as a neighbour":    {kind: emission, station: 5},
		"read the map":           {kind: askMap},
	} {
		err := Client{l.Layout, dial}.ask(t.Context(), 0, new(any), rec)
		if err == nil || err.Error() != "EOF" {
			t.Errorf("%s: got %v, want the connection closed", name, err)
		}
	}
}

// FuzzRadio gives a radio any packet from each kind of caller.
func FuzzRadio(f *testing.F) {
	plan := must(roster.NewPlan(roster.DefaultConfig(clock()/1e6*1e6, 2)))
	world := radiosim.Options{Field: must(field.New(plan, 1, field.DefaultMobility(), nil)), Config: radiosim.DefaultConfig()}
	for _, records := range [][]record{
		{{kind: attach, station: 3}, {kind: transmit, station: 3, at: roster.Never, frame: transceiver.Frame{To: transceiver.Broadcast, Payload: []byte("x")}}, {kind: lagged, number: 9}},
		{{kind: publish, station: 203}, {kind: emission, station: 203, at: roster.Never, number: delivered | answered, frame: transceiver.Frame{To: 3}}},
		{{kind: askMap, number: 1}, {kind: askFigures}},
		{{kind: hear, at: roster.Never, hearers: []byte{3, 0, 0, 0}}, {kind: sent, station: 3}},
	} {
		out := outbox{conn: nowhere{}}
		for _, rec := range records {
			out.add(&rec)
		}
		f.Add(out.packet[packetHeader:])
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		r := must(newRadio(RadioOptions{Layout: Layout{plan, 1}, Medium: world}))
		for _, who := range []message.Addr{{Role: message.Sensors}, {Role: message.Storage}, {Role: message.Radio, Index: 1}} {
			c := &caller{outbox: outbox{conn: nowhere{}}, radio: r, peer: who}
			defer r.forget(c)
			_ = decode(packet, func(rec *record) error { return r.obey(clock(), c, rec) })
		}
		r.medium.Run(clock().Add(time.Second))

		h := newStations(new(sync.Mutex), []transceiver.Addr{3})
		h.ports[0].station = remote{&caller{outbox: outbox{conn: nowhere{}}, radio: r}, 3}
		_ = decode(packet, h.obey)
	})
}

type nowhere struct{ net.Conn }

func (nowhere) Write(b []byte) (int, error) { return len(b), nil }
func (nowhere) Close() error                { return nil }

// sleeper notes when it is woken.
type sleeper struct {
	transceiver.Station
	woken []roster.Time
}

func (s *sleeper) Wake(now roster.Time) { s.woken = append(s.woken, now) }

func TestASensorThatResumesIsWokenInEveryPeriodThatItMissed(t *testing.T) {
	l := newLevee(t)
	id, station := roster.SensorID(l.west), &sleeper{}
	until := l.Plan.Start.Add(l.Plan.Period)
	now := until.Add(7 * l.Plan.Period / 2)
	sensors := must(NewSensors(SensorsOptions{Layout: l.Layout, Sensors: []roster.SensorID{id}, Log: quiet}))
	sensors.Resume(map[roster.SensorID]roster.Time{id: until})
	sensors.Attach(now, l.west, station)
	for period := l.Plan.LastDue(id, until) + 1; period <= l.Plan.LastDue(id, now); period++ {
		if !slices.ContainsFunc(station.woken, func(at roster.Time) bool { return l.Plan.LastDue(id, at) == period }) {
			t.Errorf("it takes no reading in period %d, since it is woken at %v", period, station.woken)
		}
	}
}
