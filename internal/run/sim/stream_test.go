package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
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
