package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// A whole subregion is enrolled at once while two of its holders are out, and each order is repeated until it is confirmed.
func TestRepeatsOfManyOrdersDoNotKeepANarrowLinkFull(t *testing.T) {
	t.Parallel()
	const sensors = 160
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 160, length: 300}
deployment: {replicas: 2, backhaul: {round_trip: 5ms, mbits: 0.256}}
queries: {rate: 0.1, watch: 0, census: 0}
faults:
- {what: retire, who: subregion 1, share: 1, order_only: true, at: 20s, for: 20s}
- {what: cut, who: storage 0-1, from: control, at: 35s, for: 40s}`))
	if err != nil {
		t.Fatal(err)
	}
	enrolled := map[string]bool{}
	s := tellWith(t, sc, sim.Options{Confirmed: func(_ int, a api.Action) {
		if a.What == api.VerbEnroll {
			enrolled[a.Subject] = true
		}
	}})
	s.runUntil(210 * time.Second)
	if len(enrolled) < sensors {
		t.Errorf("only %d of %d enrolments are confirmed", len(enrolled), sensors)
	}
	o, _ := s.Observe(0)
	if len(o.Nodes) == 0 {
		t.Fatal("the control center does not serve")
	}
	for _, n := range o.Nodes {
		if n.State != api.StateUp || n.Copies != 3 {
			t.Errorf("storage %d is %s, with %d copies", n.Subregion, n.State, n.Copies)
		}
	}
}
