package sim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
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

// Storage 0 keeps its old keys. Only control 0 and the other nodes hear of its rekey, and they are then out.
func TestKnownIssueARekeyedNodeIsBelievedByReplicasThatReachNobodyWhoKnows(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 5, sensors: 40, length: 100, width: 30}
protocol: {period: 10s}
deployment: {replicas: 3}
queries: {rate: 0, watch: 0, census: 0}
faults:
- {what: kill, who: control 1, at: 20s, for: 30s}
- {what: kill, who: control 2, at: 20s, for: 30s}
- {what: cut, who: storage 0, from: backhaul, at: 20s, for: 30s}
- {what: rekey, who: storage 0, at: 30s, for: 1h}
- {what: kill, who: control 0, at: 45s}
- {what: cut, who: storage 1-4, from: backhaul, at: 45s}`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	s.runUntil(2 * time.Minute)
	a := s.askOf(1, api.Query{Kind: "pressure", Subregions: []int{0}, Last: 30 * time.Second})
	if a.Label != api.Unavailable {
		t.Errorf("its part is %s", a.Label)
	}
	known.IssueIf(t, len(a.Readings) > 0, "the answer has rows that it logged under its old keys, a minute after the rekey")
}
