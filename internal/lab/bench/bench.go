// Package bench starts a real cluster, loads it, checks every answer and
// gathers the figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"example.com/levee/client"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/cluster"
	"example.com/levee/internal/world/radiohost"
	"example.com/levee/internal/world/scenario"
)

// Options describe one run.
type Options struct {
	Scenario *scenario.Scenario
	// Dir must be new or empty.
	Dir string
	// The load runs for Warmup and then For. Promises are checked throughout,
	// and all else is measured during For. In a story, For counts from the story's start.
	// A surge has its own times, and these are not used.
	Warmup, For time.Duration
	// Acknowledge has an operator acknowledge every alarm, so that a drill has acknowledgements to lose.
	// That has no gain to measure. It is off because it changes how alarms close and ask again. Turn it
	// on for a drill that strikes disks. See journal/checking-rules.md.
	Acknowledge bool
	// SetWebhooks gives districts their webhooks, by name, and the network the one with no name. Without it, nobody is paged.
	SetWebhooks func(ctx context.Context, urls map[string]string) error
	// Notify is told how the run goes, by several goroutines.
	Notify func(message string)
}

// Run makes one run. If ctx ends during the load, it reports on what was sent.
func Run(ctx context.Context, o Options) (*Report, error) {
	launched := time.Now()
	c, err := cluster.Start(ctx, cluster.Options{
		Dir: o.Dir, Scenario: o.Scenario, Listen: "127.0.0.1:0", Record: true, Notify: o.Notify,
	})
	if err != nil {
		return nil, err
	}
	desks, err := staffDesks(ctx, o, c.Plan().Districts)
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	} else if desks != nil {
		defer desks.server.Close()
	}
	awaitPast(ctx, c)
	r := &Report{
		Scenario: o.Scenario.Name, Subregions: c.Plan().Subregions(), Seed: o.Scenario.Seed,
		Cores: runtime.NumCPU(), Ready: check.Took(time.Since(launched)),
	}
	flooded := len(c.Scenario().Flooded(c.Plan()))
	r.Rate = o.Scenario.Queries.StaffRate(r.Subregions-flooded, flooded)
	if surge := o.Scenario.Surge; surge.Happens() {
		o.Warmup = max(0, time.Until(c.Present().Add(surge.HeightBegins()).UTC()))
		o.For = time.Until(c.Present().Add(surge.Ends()).UTC()) - o.Warmup
		if o.For <= 0 {
			return nil, errors.Join(fmt.Errorf("the surge was over when the cluster was ready, after %v: set a later surge.onset", r.Ready), c.Stop())
		}
		r.Surge = describeSurge(c.Scenario(), c.Plan())
		o.Notify(r.Surge)
	}
	if o.Scenario.Lasts > 0 {
		o.Acknowledge, o.For = true, (time.Until(c.Present().Add(o.For).UTC()) - o.Warmup).Round(time.Second)
	}
	o.Notify(fmt.Sprintf("ready after %v; sending queries for %v", r.Ready, (o.Warmup + o.For).Round(time.Second)))
	since := time.Now().Add(o.Warmup)
	streams := check.NewStreams()
	if err := errors.Join(r.load(ctx, c, o, since, &streams), c.Stop()); err != nil {
		return nil, err
	}

	o.Notify("checking every answer")
	checking := time.Now()
	files, err := check.Find(o.Dir)
	if err != nil {
		return nil, err
	}
	r.Result, err = check.Recorded(context.WithoutCancel(ctx), files, check.Options{Network: check.NetworkOf(c.Scenario(), c.Plan()), Since: roster.TimeOf(since)})
	if err != nil {
		return nil, err
	}
	o.Notify(fmt.Sprintf("checked in %v", time.Since(checking).Round(time.Second)))
	if desks != nil {
		r.Paging = desks.sum(r.FirstAlarms, checking)
	}
	r.Streams = streams // the checker has seen only those that were recorded
	if r.Story != nil {
		r.Story.Memory = r.memory
	}
	r.UntilComplete = check.Took(check.Infinite)
	if r.FirstComplete != 0 {
		r.UntilComplete = check.Took(r.FirstComplete.UTC().Sub(launched))
	}
	return r, nil
}

// awaitPast waits until the control center has read the network's past, but not until the scenario's first fault or attack.
func awaitPast(ctx context.Context, c *cluster.Cluster) {
	sc, first := c.Scenario(), roster.Lifetime
	for _, f := range sc.Timeline(c.Plan()) {
		first = min(first, f.At)
	}
	for _, a := range sc.Attackers {
		first = min(first, a.At)
	}
	select {
	case <-c.PastRead():
	case <-time.After(time.Until(c.Present().Add(first / 2).UTC())):
	case <-ctx.Done():
	}
}

func (r *Report) load(ctx context.Context, c *cluster.Cluster, o Options, since time.Time, streams *check.Streams) error {
	config, err := client.ReadConfig(o.Dir)
	if err != nil {
		return err
	}
	info := c.Info()
	during, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	var meterErr, operatorErr, crowdErr error
	beside.Go(func() { meterErr = r.measure(during, o.Dir, config, since) })
	if o.Acknowledge {
		beside.Go(func() { operatorErr = acknowledge(during, config) })
	}
	load := loadgen.Options{
		Config: config, ViewerToken: info.ViewerToken, Mix: c.Scenario().Mix(c.Plan(), time.Since(c.Present().UTC())),
		Seed: o.Scenario.Seed, For: o.Warmup + o.For, Owned: c.Plan().Owned, Dir: o.Dir,
		EachStreamed: func(e *loadgen.Streamed) {
			if e.Received >= roster.TimeOf(since) {
				streams.Add(e)
			}
		},
	}
	if o.Scenario.Lasts > 0 {
		load.Roll = loadgen.NewRoll(c.Plan().Subregions(), c.Present(), o.Scenario.Lasts)
		beside.Go(func() { r.memory = weigh(during, c, o.Dir) })
	}
	if load.Mix.HasViewers() {
		load.Askers = []loadgen.Asker{loadgen.Staff, loadgen.Center}
		beside.Go(func() { crowdErr = playViewers(ctx, &load) })
	}
	err = loadgen.Run(ctx, load)
	r.Seconds = max(0, time.Since(since).Seconds())
	stop()
	beside.Wait()

	// A scenario may leave a radio down. That costs its figures, not the run.
	radio, radioErr := radioFigures(context.WithoutCancel(ctx), c)
	if r.setRadio(radio); radioErr != nil {
		o.Notify(fmt.Sprint("no radio figures: ", radioErr))
	}
	return errors.Join(err, meterErr, operatorErr, crowdErr)
}

func radioFigures(ctx context.Context, c *cluster.Cluster) (*radiohost.Figures, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	radios, err := cluster.RadioClient(c.Directory())
	if err != nil {
		return nil, err
	}
	figures, err := radios.Figures(ctx)
	if err != nil {
		return nil, err
	}
	return &figures, nil
}
