package radiohost

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/world/radiosim"
)

// SensorsOptions configure a sensors process.
type SensorsOptions struct {
	Layout
	// Sensors all have their homes in one zone.
	Sensors []roster.SensorID
	Dial    Dial
	Log     *slog.Logger
}

// Sensors runs sensors in real time, on one connection. Calls on them never
// overlap. Once it runs, its other methods may be called only within Do.
type Sensors struct {
	options SensorsOptions
	zone    int
	host    *stations
	halted  map[roster.SensorID]roster.Time
}

// NewSensors returns places for the sensors, all empty.
func NewSensors(o SensorsOptions) (*Sensors, error) {
	if len(o.Sensors) == 0 {
		return nil, errors.New("a sensors process needs at least one sensor")
	}
	var zone int
	addrs := make([]transceiver.Addr, len(o.Sensors))
	for i, id := range o.Sensors {
		addrs[i] = transceiver.OfSensor(id)
		home, exists := radiosim.Home(o.Plan, addrs[i])
		if i == 0 {
			zone = o.ZoneOf(home)
		}
		if !exists || o.ZoneOf(home) != zone {
			return nil, fmt.Errorf("sensor %d has no home in zone %d", id, zone)
		}
	}
	h := newStations(new(sync.Mutex), addrs)
	h.lag = &lagTally{byMillis: map[int64]uint32{}}
	for i, id := range o.Sensors {
		h.ports[i].spare = o.Plan.Spare(id)
	}
	return &Sensors{options: o, zone: zone, host: h}, nil
}

// SensorEvents acts on what a radio process has to tell of the sensors themselves.
type SensorEvents interface {
	// Install is called for each spare that is off and has been enrolled.
	Install(now roster.Time, spare roster.SensorID)
	// RunOut is called for each sensor that is on and whose battery is flat.
	RunOut(now roster.Time, id roster.SensorID)
}

// Run keeps the sensors on the air until ctx ends. It calls the crew, if there is one, as Do would.
func (s *Sensors) Run(ctx context.Context, events SensorEvents) error {
	s.host.events = events
	return s.host.run(ctx, s.options.Dial, s.zone, s.options.Log, func() {})
}

// Do calls change between two calls on the sensors.
func (s *Sensors) Do(change func(now roster.Time)) {
	s.host.lock.Lock()
	defer s.host.lock.Unlock()
	change(s.host.time())
	s.host.settle()
}

func (s *Sensors) port(addr transceiver.Addr) *port { return &s.host.ports[s.host.index[addr]] }

// Port returns a sensor's radio.
func (s *Sensors) Port(addr transceiver.Addr) transceiver.Port { return s.port(addr) }

// Attach powers a sensor on.
func (s *Sensors) Attach(now roster.Time, addr transceiver.Addr, station transceiver.Station) {
	p := s.port(addr)
	p.station = station
	p.attach()
	if s.host.timer != nil { // otherwise Run wakes it
		s.host.alarms.Set(int(p.index), now)
	} else if until, halted := s.halted[s.options.Sensors[p.index]]; halted {
		// A real sensor has stayed on, so it has taken every reading of the time between.
		for at := until + 1; at < now; at = at.Add(s.options.Plan.Period) {
			station.Wake(at)
		}
		station.Wake(max(now, until+1))
	}
}

// Resume has sensors go on from where Halt left them in the last process. It must come before Attach.
func (s *Sensors) Resume(halted map[roster.SensorID]roster.Time) { s.halted = halted }

// Halt stops the sensors for good, and Do with them. It returns those that were on, and the time up to which they have done their work.
// Unlike the other methods, it is called outside Do.
func (s *Sensors) Halt() (on []roster.SensorID, until roster.Time) {
	s.host.lock.Lock()
	until, s.host.handling = s.host.time(), true
	for i, id := range s.options.Sensors {
		if station := s.host.ports[i].station; station != nil {
			station.Wake(until)
			on = append(on, id)
		}
	}
	return on, until
}

// Detach powers a sensor off. Its timer and the outcomes of its frames are lost.
func (s *Sensors) Detach(addr transceiver.Addr) {
	p := s.port(addr)
	p.station, p.unsettled = nil, nil
	p.attach()
	s.host.alarms.Set(int(p.index), roster.Never)
}

// SetCut cuts a sensor from the air until the next call.
func (s *Sensors) SetCut(addr transceiver.Addr, cut radiosim.Cut) {
	p := s.port(addr)
	p.cut = cut
	p.attach()
}

// UseFlash charges a sensor's battery for a time in which its flash has worked.
func (s *Sensors) UseFlash(addr transceiver.Addr, d time.Duration) {
	s.port(addr).flash += d
}

// GatewayOptions configure a storage node's place on the air.
type GatewayOptions struct {
	Layout
	Subregion int
	Dial      Dial
	// Lock is held during every call on the station. Whoever else calls the
	// station, its port or SetCut must hold it too.
	Lock sync.Locker
	Log  *slog.Logger
}

// Gateway connects a storage node's station to its radio process.
type Gateway struct {
	options GatewayOptions
	host    *stations
}

// NewGateway returns a gateway that is not yet on the air.
func NewGateway(o GatewayOptions) *Gateway {
	return &Gateway{o, newStations(o.Lock, []transceiver.Addr{transceiver.OfStorage(o.Subregion)})}
}

// Port returns the station's radio.
func (g *Gateway) Port() transceiver.Port { return &g.host.ports[0] }

// Held returns how long the frame or outcome that the station is being given has waited in the radio.
func (g *Gateway) Held() time.Duration { return g.host.held }

// SetCut cuts the station from the air until the next call, even if the radio
// process restarts meanwhile.
func (g *Gateway) SetCut(cut radiosim.Cut) {
	p := &g.host.ports[0]
	p.cut = cut
	p.attach()
	g.host.settle()
}

// Run keeps the station on the air until ctx ends. It wakes the station at the
// start and after each connection.
func (g *Gateway) Run(ctx context.Context, station transceiver.Station) error {
	o, h := g.options, g.host
	o.Lock.Lock()
	h.ports[0].station = station
	o.Lock.Unlock()
	return h.run(ctx, o.Dial, o.ZoneOf(o.Subregion), o.Log, func() { station.Wake(h.now) })
}
