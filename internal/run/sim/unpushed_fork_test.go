package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// An attacker that keeps a second history must carry it on through the batches that a cut has kept it from pushing.
func TestASubregionIsAnsweredOnceAnAttackAndItsCutsAreOver(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse("cuts", []byte(`
extends: storm
layout: {subregions: 6, sensors: 30, length: 100}
mobility: {roam: 90}
protocol: {period: 5s, transmit_budget: 0.5, seal_after: 1m}
deployment: {shard_size: 3, replicas: 2}
radio: {report_loss: 0}
queries: {rate: 0, watch: 0, census: 0}
values: {seepage: [{subregions: all, share: 0.15, at: 1s, rise: 1s}]}
attackers: [{kind: drop-with-witnesses, subregions: 3, at: 17s, for: 60s, share: 0.5}]
faults:
  - {what: kill, who: storage 2, at: 19s, for: 17s}
  - {what: cut, who: storage 3, from: backhaul, at: 36s, for: 67s}
  - {what: cut, who: storage 4, from: backhaul, at: 36s, for: 67s}
  - {what: cut, who: storage 2, from: backhaul, at: 84s, for: 19s}
`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := sim.New(sc, sim.Options{RememberAll: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if err := s.RunUntil(t.Context(), 3*time.Minute); err != nil {
		t.Fatal(err)
	}
	a, err := s.Ask(t.Context(), api.Query{Kind: "pressure", Subregions: []int{3}, Last: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	if p := a.Subregions[0]; p.Label == api.Unavailable || p.Delivered == 0 {
		t.Errorf("it is %s, with %d readings: %s", p.Label, p.Delivered, p.Reason)
	}
}
