package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestTheOneNodeThatIsLeftRaisesItsFloodAfterTheControlCenterHasStarted(t *testing.T) {
	t.Parallel()
	starts := func(what, who string) string {
		return fmt.Sprintf("{what: %s, who: %s, at: 25s, for: 1s}, ", what, who)
	}
	both := starts("kill", "control 0") + starts("kill", "control 1")
	for name, tc := range map[string]struct {
		replicas int
		faults   string
		// read is set if the node's log is read. Otherwise only its alarming readings are.
		read bool
	}{
		"both replicas":           {2, both, true},
		"the only one":            {1, starts("kill", "control 0"), true},
		"the node too":            {2, both + starts("kill", "storage 0"), true},
		"one on a new disk":       {2, starts("wipe", "control 0") + starts("kill", "control 1"), true},
		"both on new disks":       {2, starts("wipe", "control 0") + starts("wipe", "control 1"), false},
		"one, whose twin is dead": {2, starts("kill", "control 0") + "{what: kill, who: control 1, at: 25s}, ", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: calm
layout: {subregions: 5, sensors: 40, length: 100, width: 30}
mobility: {roam: 15}
protocol: {period: 10s, transmit_budget: 0.3}
values: {floods: [{subregions: 0, at: 60s, rise: 5s, share: 0.9, above: 130}]}
deployment: {replicas: %d}
queries: {rate: 0, watch: 0, census: 0}
faults: [%s{what: cut, who: storage 1-4, from: backhaul, at: 20s}]`, tc.replicas, tc.faults))
			if err != nil {
				t.Fatal(err)
			}
			s := tellWith(t, sc, sim.Options{})
			if alarms := s.alarmsAt(90*time.Second, api.Danger); len(alarms) != 1 {
				t.Errorf("got %+v", alarms)
			}
			rows := s.expect(90*time.Second, 0, api.Unavailable).Readings
			if tc.read != slices.ContainsFunc(rows, func(r api.Reading) bool { return s.into(r.Time) > time.Minute }) {
				t.Errorf("it has %d rows", len(rows))
			}
		})
	}
}
