package study

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The outage study varies the scenario tower-down, and times the recovery.
const (
	outageSubregions = 11
	// It asks about the outage's own window every askEvery, for up to giveUpAfter.
	askEvery    = 10 * time.Second
	giveUpAfter = 45 * time.Minute
	// watchFor covers the readings whose time to surface counts as after the repair.
	watchFor = 6 * time.Minute
)

// Outage is one run of the study and its outcome. Times count from the repair.
type Outage struct {
	Backhaul string          `json:"backhaul"`
	What     scenario.Action `json:"what"`
	For      check.Took      `json:"for"`
	Seed     uint64          `json:"seed"`

	// Available is when the slowest node was answered for again, and Complete when the outage's own window was.
	Available check.Took `json:"available"`
	Complete  check.Took `json:"complete"`
	// SurfaceP99 is for the readings taken there from 10 s to 5 min after the repair.
	SurfaceP99     check.Took `json:"surface_p99"`
	Asks           Asks       `json:"asks"`
	TransmitShare  float64    `json:"transmit_share"`
	BrokenPromises int        `json:"broken_promises"`
}

// Outages is the study's runs.
type Outages []Outage

// Run fills in the outcomes.
func (all Outages) Run(ctx context.Context, workers int) error {
	return inParallel(ctx, all, workers, (*Outage).run)
}

func inParallel[T any](ctx context.Context, all []T, workers int, run func(*T, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(workers, runtime.GOMAXPROCS(0)))
	for i := range all {
		group.Go(func() error { return run(&all[i], ctx) })
	}
	return group.Wait()
}

func (o *Outage) run(ctx context.Context) error {
	sc, err := scenario.Load("tower-down", scenario.Overrides{Subregions: outageSubregions, Seed: &o.Seed, Set: []string{"backhaul=" + o.Backhaul, "queries.rate=0"}})
	if err != nil {
		return err
	}
	fault := &sc.Faults[0]
	if fault.What, fault.For = o.What, time.Duration(o.For); o.What != scenario.Cut {
		fault.From = ""
	}
	o.Asks = Asks{}
	s, err := sim.New(sc, sim.Options{Observation: o.Asks.observe})
	if err != nil {
		return err
	}
	defer s.Close()
	repair := fault.At + fault.For
	window := api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(fault.Who.Index, fault.Who.Index+fault.Who.More),
		From: sim.Start.Add(fault.At).Stamp(), To: sim.Start.Add(repair).Stamp()}
	o.Complete = check.Took(check.Infinite)
	for since := askEvery; since <= giveUpAfter; since += askEvery {
		if err := s.RunUntil(ctx, repair+since); err != nil {
			return err
		}
		if a, err := s.Ask(ctx, window); err == nil && a.Label == api.Complete && a.Watermark >= window.To {
			o.Complete = check.Took(since)
			break
		}
	}
	if err := s.RunUntil(ctx, max(s.Elapsed(), repair+watchFor)); err != nil {
		return err
	}
	r := s.Result()
	o.Available, o.SurfaceP99 = check.Took(r.Recovery.Quantile(1)), check.Took(r.StreamSurface.Repaired.Quantile(0.99))
	o.TransmitShare, o.BrokenPromises = r.Busiest.TransmitShare, r.BrokenPromises
	return nil
}

// Broken reports whether any run broke a promise.
func (all Outages) Broken() bool {
	return slices.ContainsFunc(all, func(o Outage) bool { return o.BrokenPromises > 0 })
}

// String returns a Markdown table.
func (all Outages) String() string {
	var b strings.Builder
	b.WriteString("| Backhaul | Fault | For | Seed | Available | Own window complete | Time to surface afterwards, p99 | Alarms (times asked) | Transmit time | Broken promises |\n|---|---|--:|--:|--:|--:|--:|---|--:|--:|\n")
	for _, o := range all {
		fmt.Fprintf(&b, "| %s | %s | %v | %d | %v | %v | %v | %v | %.2f%% | %d |\n", o.Backhaul, o.What, time.Duration(o.For), o.Seed,
			o.Available, o.Complete, o.SurfaceP99, o.Asks, 100*o.TransmitShare, o.BrokenPromises)
	}
	return b.String()
}
