package roles

import (
	"cmp"
	"context"
	"runtime/debug"

	"example.com/levee/internal/node/daemon"
	"example.com/levee/internal/node/transport"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

// openWorld assembles the simulated field around a process's nodes.
func openWorld(p *cluster.Process) (*simulated.World, error) {
	sc, err := p.Scenario()
	if err != nil {
		return nil, err
	}
	sink, err := p.Truth()
	if err != nil {
		return nil, err
	}
	return simulated.New(sc, p.Plan, sink)
}

func runRadio(ctx context.Context, p *cluster.Process) error {
	world, err := openWorld(p)
	if err != nil {
		return err
	}
	ether, err := world.Medium(cmp.Or(p.Launch.Observer, p.Keys.Observer))
	if err != nil {
		return err
	}
	// The radio itself decides what each role may do.
	links, err := p.Links(transport.Handler{Accept: func(message.Addr) bool { return true }})
	if err != nil {
		return err
	}
	options := radiohost.RadioOptions{
		Layout: p.Radios(), Zone: p.Self.Index, Medium: ether,
		Listener: links.ListenForStreams(), Dial: cluster.RadioDialer(links), Log: p.Log,
	}
	return p.Serve(ctx, cluster.Hooks{}, func(ctx context.Context) error { return radiohost.RunRadio(ctx, options) })
}

func runSensors(ctx context.Context, p *cluster.Process) error {
	world, err := openWorld(p)
	if err != nil {
		return err
	}
	links, err := p.Links(transport.Handler{})
	if err != nil {
		return err
	}
	ids := p.SensorsOf(p.Self.Index)
	radios, err := radiohost.NewSensors(radiohost.SensorsOptions{Layout: p.Radios(), Sensors: ids, Dial: cluster.RadioDialer(links), Log: p.Log})
	if err != nil {
		return err
	}
	given, err := p.FieldFaults()
	if err != nil {
		return err
	}
	h := &sensorsHost{radios: radios, sensors: world.Sensors(ids, func(id roster.SensorID) keys.Sensor { return p.Keys.Sensors[id] }, radios)}
	h.timer = daemon.NewTimer(daemon.Now, func() { h.change(func(roster.Time) {}) })
	h.change(func(now roster.Time) {
		for _, f := range given {
			h.sensors.Schedule(f)
		}
		h.sensors.Start(now)
	})
	// Sensors keep much and make little garbage. By default each heap would double, and grow to 4 MB at least.
	debug.SetGCPercent(25)
	if len(ids) == 1 {
		debug.FreeOSMemory()
	}
	return p.Serve(ctx, cluster.Hooks{Strike: h.strike}, func(ctx context.Context) error {
		radios.Run(ctx, h.sensors)
		return nil
	})
}

// sensorsHost gives a process's sensors their faults, each at its time.
type sensorsHost struct {
	radios  *radiohost.Sensors
	sensors *simulated.Sensors
	timer   *daemon.Timer[roster.Time]
}

// change calls do while no sensor runs, and then does the faults that are due.
func (h *sensorsHost) change(do func(now roster.Time)) {
	h.radios.Do(func(now roster.Time) {
		do(now)
		h.sensors.Tick(now)
		h.timer.Set(h.sensors.Due())
	})
}

func (h *sensorsHost) strike(f scenario.Fault) {
	h.change(func(roster.Time) { h.sensors.Schedule(f) })
}
