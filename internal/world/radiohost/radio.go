package radiohost

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
)

const (
	// tick is how long events wait so that they can share a system call.
	tick = 10 * time.Millisecond
	// stale is the age at which a frame that waited for a paused process is
	// lost. No real radio would have kept it.
	stale = 5 * time.Second
)

// RadioOptions configure a radio process.
type RadioOptions struct {
	Layout
	Zone   int
	Medium radiosim.Options
	// Listener yields *transport.Stream, whose Peer says what a caller may do.
	Listener net.Listener
	Dial     Dial
	Log      *slog.Logger
}

// radio is a medium and its connections. Its lock covers all of it.
type radio struct {
	RadioOptions
	sync.Mutex
	medium *radiosim.Medium
	timer  *bell.Timer[roster.Time]
	lag    *hdrhistogram.Histogram
	// hosts says which caller each attached station is behind.
	hosts      map[transceiver.Addr]*caller
	neighbours map[int]*neighbour
	// waiting is the callers with something in their outbox.
	waiting []*caller
	// holding is the gateways with frames that wait.
	holding  []*gatewayPost
	spares   spares
	overload overload
}

// RunRadio runs a zone's medium in real time until ctx ends. It closes the listener.
func RunRadio(ctx context.Context, o RadioOptions) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer o.Listener.Close()
	r, err := newRadio(o)
	if err != nil {
		return err
	}
	if r.timer, err = bell.New(ctx, clock, r.advance); err != nil {
		return err
	}
	r.advance()
	for _, n := range r.neighbours {
		running.Go(func() { o.Dial.keep(ctx, n.zone, o.Log, func(conn net.Conn) error { return r.inform(n, conn) }) })
	}
	running.Go(func() {
		for {
			conn, err := o.Listener.Accept()
			if err != nil {
				return
			}
			running.Go(func() { o.Log.Debug("caller left", "error", use(ctx, conn, r.serve)) })
		}
	})
	<-ctx.Done()
	return nil
}

func newRadio(o RadioOptions) (*radio, error) {
	if o.Zone < 0 || o.Zone >= o.Zones() {
		return nil, fmt.Errorf("no zone %d: there are %d", o.Zone, o.Zones())
	}
	r := &radio{RadioOptions: o, lag: newLagHistogram(), hosts: map[transceiver.Addr]*caller{}, neighbours: map[int]*neighbour{}, spares: newSpares()}
	for _, s := range o.Neighbours(o.Zone) {
		r.neighbours[s] = &neighbour{zone: s, audible: o.audible(s)}
	}
	var err error
	o.Medium.Flat = r.runOut
	r.medium, err = radiosim.NewZone(clock(), o.Medium, o.Span(o.Zone), r)
	return r, err
}

func (r *radio) runOut(_ roster.Time, id roster.SensorID) {
	if c := r.hosts[transceiver.OfSensor(id)]; c != nil {
		c.send(&record{kind: flat, station: transceiver.OfSensor(id)})
	}
}

func (r *radio) advance() {
	r.Lock()
	defer r.Unlock()
	now := clock()
	r.timer.Set(now.Add(tick))
	r.medium.Run(now)
	r.release(now)
	for _, c := range r.waiting {
		c.flush()
		c.waits = false
	}
	r.waiting = r.waiting[:0]
	for _, n := range r.neighbours {
		n.flush()
	}
}

// caller is a connection from another process.
type caller struct {
	outbox
	radio *radio
	peer  message.Addr
	waits bool
	// stations is all that it has attached. A later caller may have taken some over.
	stations []transceiver.Addr
	// heard is the record at the end of the outbox, if that is a hear.
	heard record
	// warned is the overload's count of spells, when it was last told of one.
	warned int
}

func (r *radio) serve(conn net.Conn) error {
	stream, ok := conn.(*transport.Stream)
	if !ok {
		return fmt.Errorf("a %T does not say who is calling", conn)
	}
	c := &caller{outbox: outbox{conn: conn}, radio: r, peer: stream.Peer}
	defer r.forget(c)
	return receive(conn, func(packet []byte) error {
		r.Lock()
		defer r.Unlock()
		now := clock()
		if r.medium.Run(now); c.peer.Role == message.Sensors {
			c.warn(now)
		}
		err := decode(packet, func(rec *record) error { return r.obey(now, c, rec) })
		if err != nil {
			r.Log.Warn("dropped a caller", "peer", c.peer.String(), "error", err)
		}
		return err
	})
}

// forget takes a caller's stations off the air.
func (r *radio) forget(c *caller) {
	r.Lock()
	defer r.Unlock()
	c.conn = nil
	for _, addr := range c.stations {
		if r.hosts[addr] == c {
			delete(r.hosts, addr)
			r.medium.Detach(addr)
		}
	}
	if n := r.neighbours[c.peer.Index]; n != nil && n.informant == c {
		r.sever(n)
	}
}

// obey carries out one record, if its caller may send it. A storage process
// may be a captured node's: it can only be its own gateway.
func (r *radio) obey(now roster.Time, c *caller, rec *record) error {
	role := c.peer.Role
	switch {
	case rec.kind == attach && r.mayHost(c.peer, rec.station):
		r.attach(now, c, rec)
	case rec.kind == transmit && r.hosts[rec.station] == c:
		if role == message.Storage || r.timely(now, rec) { // a storage node's clock may be wrong
			r.medium.Port(rec.station).Transmit(rec.frame)
		} else if rec.frame.To != transceiver.Broadcast {
			remote{c, rec.station}.Sent(now, rec.frame, false)
		}
	case rec.kind == flashed && role == message.Sensors && r.medium.Owns(rec.station):
		r.medium.UseFlash(rec.station, time.Duration(rec.number)*time.Microsecond)
	case rec.kind == lagged && role == message.Sensors:
		r.noteLag(now, time.Duration(rec.at), rec.number)
	case (rec.kind == emission || rec.kind == publish) && role == message.Radio && r.neighbours[c.peer.Index] != nil:
		r.learn(now, c, rec)
	case rec.kind == askFigures && role != message.Storage:
		c.reply(zoneFigures{r.medium.Figures(), r.lag.Export(), r.overload.spells})
	case rec.kind == askMap && role != message.Storage:
		c.reply(r.medium.Map(int(rec.number)))
	case rec.kind == shelved && role == message.Sensors && r.medium.Owns(rec.station):
		r.spares.shelve(rec.station, c)
	case rec.kind == enrolled && role == message.Control && r.medium.Owns(rec.station):
		r.spares.enrol(rec.station)
	case rec.kind == askDone:
		c.reply(true)
	default:
		return fmt.Errorf("%v may not send a record of kind %d for station %d", c.peer, rec.kind, rec.station)
	}
	return nil
}

// timely notes how late a record is, and reports whether it still counts.
func (r *radio) timely(now roster.Time, rec *record) bool {
	r.noteLag(now, now.Sub(rec.at), 1)
	return now.Sub(rec.at) < stale
}

func (r *radio) mayHost(who message.Addr, station transceiver.Addr) bool {
	if storage, ok := station.Storage(); ok {
		return who == message.Addr{Role: message.Storage, Index: storage} && r.medium.Owns(station)
	}
	return who.Role == message.Sensors && r.medium.Owns(station)
}

func (r *radio) attach(now roster.Time, c *caller, rec *record) {
	r.medium.SetCut(rec.station, radiosim.Cut(rec.number))
	earlier := r.hosts[rec.station]
	if earlier == c {
		return
	}
	if earlier != nil { // left over from before its process's restart
		_ = earlier.conn.Close()
	}
	r.hosts[rec.station], c.stations = c, append(c.stations, rec.station)
	var station transceiver.Station = remote{c, rec.station}
	if c.peer.Role == message.Storage {
		station = &gatewayPost{remote: remote{c, rec.station}}
	}
	r.medium.Attach(now, rec.station, station)
}

func (c *caller) send(rec *record) {
	c.add(rec)
	c.heard = record{}
	if !c.waits {
		c.waits, c.radio.waiting = true, append(c.radio.waiting, c)
	}
}

func (c *caller) reply(v any) {
	c.send(&record{kind: reply, frame: transceiver.Frame{Payload: codec.Encode(v)}})
}

// remote stands in the medium for a station in another process, which keeps its own timer.
type remote struct {
	*caller
	addr transceiver.Addr
}

func (remote) Wake(roster.Time) {}

// Hear sends a frame once to a process, however many of its stations hear it.
func (s remote) Hear(now roster.Time, f transceiver.Frame) {
	if last := &s.heard; len(s.packet) == 0 || last.kind != hear || last.at != now || !sameFrame(last.frame, f) {
		rec := record{kind: hear, at: now, frame: f}
		s.send(&rec)
		s.heard = rec
	}
	s.addHearer(s.addr)
}

func (s remote) Sent(now roster.Time, f transceiver.Frame, acknowledged bool) {
	s.send(new(sentRecord(now, s.addr, f, acknowledged)))
}

func sentRecord(now roster.Time, by transceiver.Addr, f transceiver.Frame, acknowledged bool) record {
	return record{kind: sent, station: by, at: now, frame: f, number: bit(1, acknowledged) | uint32(f.Airtime.Microseconds())<<1 | uint32(f.Used)<<24}
}

func sameFrame(a, b transceiver.Frame) bool {
	return a.From == b.From && a.To == b.To && string(a.Payload) == string(b.Payload)
}

func bit(mask uint32, set bool) uint32 {
	if set {
		return mask
	}
	return 0
}
