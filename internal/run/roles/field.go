package roles

import (
	"cmp"
	"context"
	"runtime/debug"

	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/pages"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/simulated"
)

// collectOften suits sensors and their radio, which keep much and make little garbage. By default each heap would double, and grow to 4 MB at least.
func collectOften() { debug.SetGCPercent(25) }

// openWorld assembles the simulated field around a process's nodes.
func openWorld(p *cluster.Process, d *deploy.Directory) (*simulated.World, error) {
	sc, err := cluster.ReadScenario(d)
	if err != nil {
		return nil, err
	}
	sink, err := p.Truth()
	if err != nil {
		return nil, err
	}
	return simulated.New(sc, d.Plan, sink)
}

func runRadio(ctx context.Context, p *cluster.Process) error {
	pages.ForSensors(sensorsIn(p.Plan, p.Radios().Span(p.Self.Index)))
	world, err := openWorld(p, p.Directory)
	if err != nil {
		return err
	}
	ether, err := world.Medium(cmp.Or(p.Launch.Observer, p.Keys.Observer))
	if err != nil {
		return err
	}
	collectOften()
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
