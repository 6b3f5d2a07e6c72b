package sim_test

import (
	"testing"
	"time"

	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The poor site's processes come first among the peers, and the other shard deletes originals ten seconds after it has sealed them.
func TestNoSegmentIsAwaitedFromAPoorSite(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 5, sensors: 50, length: 200}
protocol: {seal_after: 1m}
deployment: {shard_size: 3, sites: {between: {round_trip: 40ms}}}
queries: {rate: 2, watch: 1, census: 0}
faults: [{what: degrade, who: site 0, at: 60s, round_trip: 8s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	s.runUntil(3 * time.Minute)
	if r := s.Result(); r.PartsBesidePoorSite == 0 {
		t.Errorf("the sound site was not asked:\n%v", r)
	}
}
