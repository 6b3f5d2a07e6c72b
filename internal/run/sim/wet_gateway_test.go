package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The boil lies over storage 1, and its water swallows many of the reports that set out from it.
func TestKnownIssueWaterThatSwallowsReportsAtAGatewayHasItsNodeAccused(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 3}
queries: {rate: 0, watch: 0, census: 0}
radio: {flood_report_loss: 0.6}
values: {boils: [{km: 0.75, width: 100, lift: 60, at: 3m}]}`))
	if err != nil {
		t.Fatal(err)
	}
	simulation, err := sim.New(sc, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer simulation.Close()
	s, found := story{t, simulation}, ""
	if accused := s.alarmsAt(10*time.Minute, api.Misbehaviour); len(accused) > 0 {
		found = accused[0].Reason
	}
	known.Issue(t, found)
	s.danger(10 * time.Minute)
}
