package sim

import (
	"testing"
	"time"

	"example.com/levee/internal/world/scenario"
)

// A backlog keeps the nodes' replies late. A second leader would double what the links must carry.
func TestReplicasDoNotContendForANodeWhoseLinkIsFull(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 4, sensors: 50, length: 200}
values: {pressure: {mean: 69}}
deployment: {backhaul: {round_trip: 150ms, mbits: 0.048}}
queries: {rate: 0.2, watch: 0, census: 0}
faults: [{what: cut, who: storage 0-3, from: backhaul, at: 20s, for: 580s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s, err := New(sc, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	watchUntil(t, s, 10*time.Minute+10*time.Second, func() {})
	looks, doubled := 0, 0
	watchUntil(t, s, 12*time.Minute, func() {
		if looks++; s.controls[0].control.Led()+s.controls[1].control.Led() > len(s.storage) {
			doubled++
		}
	})
	if 40*doubled > looks {
		t.Errorf("some node has two leaders at %d of %d looks", doubled, looks)
	}
}
