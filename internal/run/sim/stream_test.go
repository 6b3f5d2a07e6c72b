package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/check"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestStreamsKeepThePromisesAcrossShardsAndFaults(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 4, Set: []string{
		"deployment.shard_size=2", "queries.rate=0", "queries.streams=3",
		"values.floods=[{subregions: 0-3, at: 20s, speed: 50, rise: 20s, share: 0.33}]",
		"faults=[{what: kill, who: control 0, at: 70s, for: 10s}, {what: kill, who: storage 2, at: 90s, for: 10s}]",
	}})
	if err != nil {
		t.Fatal(err)
	}
	r, err := sim.Run(t.Context(), sc, sim.Options{For: 150 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	streams, surface := &r.Streams, &r.StreamSurface.All
	if r.BrokenPromises > 0 || streams.Held != 4 || streams.Breaks == 0 || len(streams.Errors) > 0 || streams.Labels[api.Unavailable] == 0 {
		t.Errorf("%v", r)
	}
	// These are virtual times. Without pushes, half the readings would wait a further 250 ms for a label.
	if surface.Count() == 0 || surface.Quantile(0.5) > r.Surface.All.Quantile(0.5)+20*time.Millisecond || streams.Spacing.Quantile(1) > time.Second {
		t.Errorf("%v", r)
	}
}

func TestAStreamGetsWhatArrivesAfterItsWindowHasPassed(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 40, length: 150}
protocol: {witnesses: 0}
queries: {rate: 0, census: 0, watch: 1}
values: {floods: [{subregions: 1, at: 60s, for: 30s, share: 0.5}]}
faults: [{what: cut, who: storage 0-2, from: control, at: 50s, for: 3m}]`))
	if err != nil {
		t.Fatal(err)
	}
	var missed *api.Missed
	r, err := sim.Run(t.Context(), sc, sim.Options{For: 8 * time.Minute, Streamed: func(e *loadgen.Streamed) {
		if e.Event.Label != nil {
			missed = missed.Join(e.Event.Label.Missed)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	if down := &r.StreamSurface.NodeDown; r.BrokenPromises > 0 || down.Count() < 5 || down.Quantile(1) == check.Infinite {
		t.Errorf("%v", r)
	}
	if missed == nil || len(missed.Subregions) != 3 || missed.From > sim.Start.Add(50*time.Second).Stamp() || missed.To < sim.Start.Add(110*time.Second).Stamp() {
		t.Errorf("it was told to query %+v", missed)
	}
}
