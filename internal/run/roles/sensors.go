package roles

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"example.com/levee/internal/daemon"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/bell"
	"example.com/levee/internal/platform/pages"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/simulated"
)

func runSensors(ctx context.Context, p *cluster.Process) error {
	pages.ForSensors(len(p.Keys.Sensors))
	links, err := p.Links(transport.Handler{})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(p.DataDir(), 0o700); err != nil {
		return err
	}
	// It stays open until the process ends, as its sensors stay on.
	chips, err := flash.OpenFile(filepath.Join(p.DataDir(), deploy.FlashFile), func(err error) { p.Abort(fmt.Errorf("the sensors' flash: %w", err)) })
	if err != nil {
		return err
	}
	all := &sensorsProcess{Process: p, links: links, chips: chips, running: map[roster.SensorID]bool{}}
	if err := all.add(ctx, p.Directory, p.Keys); err != nil {
		return err
	}
	collectOften()
	if len(all.running) == 1 {
		debug.FreeOSMemory()
	}
	return p.Serve(ctx, cluster.Hooks{Strike: all.strike, Halt: all.halt, Grow: func() error { return all.grow(ctx) }}, func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	})
}

// sensorsProcess has a host for the sensors that it began with, and one for each time that more were added.
type sensorsProcess struct {
	*cluster.Process
	links   *transport.Links
	chips   *flash.File
	hosts   []*sensorsHost
	running map[roster.SensorID]bool
}

// grow fails if the process must be restarted instead.
func (p *sensorsProcess) grow(ctx context.Context) error {
	d, err := deploy.Open(p.Path)
	if err != nil {
		return err
	}
	k, err := d.ReadKeys(p.Self)
	if err != nil {
		return err
	}
	if p.Keys.Growth == nil || k.Generation != p.Keys.Generation {
		return errors.New("its sensors need their new keys")
	}
	return p.add(ctx, d, k)
}

// add switches on the sensors that have keys and are not running.
func (p *sensorsProcess) add(ctx context.Context, d *deploy.Directory, k deploy.Keys) error {
	ids := slices.DeleteFunc(d.SensorsOf(p.Self.Index), func(id roster.SensorID) bool {
		_, keyed := k.Sensors[id]
		return !keyed || p.running[id]
	})
	if len(ids) == 0 {
		return nil
	}
	world, err := openWorld(p.Process, d)
	if err != nil {
		return err
	}
	layout := p.Radios()
	layout.Plan = d.Plan
	radios, err := radiohost.NewSensors(radiohost.SensorsOptions{Layout: layout, Sensors: ids, Dial: cluster.RadioDialer(p.links), Log: p.Log})
	if err != nil {
		return err
	}
	given, err := p.FieldFaults()
	if err != nil {
		return err
	}
	own := func(id roster.SensorID) keys.Sensor {
		own := k.Sensors[id]
		own.Growth = k.Growth
		return own
	}
	wereOn := p.takeHalted()
	radios.Resume(wereOn)
	h := &sensorsHost{plan: d.Plan, radios: radios, sensors: world.Sensors(ids, own, world.ChipsIn(p.chips), radios)}
	if h.timer, err = bell.New(ctx, daemon.Now, func() { h.change(func(roster.Time) {}) }); err != nil {
		return err
	}
	h.change(func(now roster.Time) {
		for _, f := range given {
			h.sensors.Schedule(f)
		}
		h.sensors.Start(now)
		for id := range wereOn { // a spare would otherwise wait to hear of its enrolment again
			h.sensors.Install(now, id)
		}
	})
	for _, id := range ids {
		p.running[id] = true
	}
	p.hosts = append(p.hosts, h)
	go func() {
		if err := radios.Run(ctx, h.sensors); err != nil {
			p.Abort(err)
		}
	}()
	return nil
}

func (p *sensorsProcess) strike(f scenario.Fault) {
	for _, h := range p.hosts {
		if f.Check(h.plan) == nil { // or else it is about sensors that were added later
			h.change(func(roster.Time) { h.sensors.Schedule(f) })
		}
	}
}

// sensorsHost gives some sensors their faults, each at its time.
type sensorsHost struct {
	plan    *roster.Plan
	radios  *radiohost.Sensors
	sensors *simulated.Sensors
	timer   *bell.Timer[roster.Time]
}

// change calls do while no sensor runs, and then does the faults that are due.
func (h *sensorsHost) change(do func(now roster.Time)) {
	h.radios.Do(func(now roster.Time) {
		do(now)
		h.sensors.Tick(now)
		h.timer.Set(h.sensors.Due())
	})
}
