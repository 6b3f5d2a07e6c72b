package sim_test

import (
	"testing"
	"time"

	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// BenchmarkStorm is the run to profile. Its queries are scaled to its size.
func BenchmarkStorm(b *testing.B) {
	sc, err := scenario.Load("storm", scenario.Overrides{Subregions: 20, Set: []string{"queries.rate=30"}})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := sim.Run(b.Context(), sc, sim.Options{For: 2 * time.Minute}); err != nil {
			b.Fatal(err)
		}
	}
}
