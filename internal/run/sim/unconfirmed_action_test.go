package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The only control process lists an action once that is on its own disk, and loses the disk before a holder has the record.
// The cut stands for a link that is slow to take it.
func TestAnActionThatCanGoWithItsOnlyDiskIsListedAsPending(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 60, length: 200}
deployment: {replicas: 1, backhaul: storm-cellular}
queries: {rate: 0.1, watch: 0, census: 0}
faults:
- {what: cut, who: storage 0-2, from: control, at: 40990ms, for: 20ms}
- {what: wipe, who: control 0, at: 41s, for: 1s}`))
	if err != nil {
		t.Fatal(err)
	}
	var confirmed []api.Action
	s := tellWith(t, sc, sim.Options{Confirmed: func(_ int, a api.Action) { confirmed = append(confirmed, a) }})
	s.runUntil(41*time.Second - 6*time.Millisecond)
	s.ActOnSensor(70, api.VerbRetire)
	s.runUntil(41*time.Second - time.Microsecond)
	before, _ := s.Observe(0)
	s.runUntil(90 * time.Second)
	after, _ := s.Observe(0)
	if len(confirmed) != 1 || !slices.Contains(after.Actions, confirmed[0]) {
		t.Fatalf("the log is %+v, and the operator's repeats confirmed %+v", after.Actions, confirmed)
	}
	if len(before.Actions) != 1 || !before.Actions[0].Pending {
		t.Errorf("just before the disk was lost, the log was %+v", before.Actions)
	}
}

func TestRecordsAndRevisionsArePendingOnlyUntilASecondDiskHasThem(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 60, length: 200}
deployment: {replicas: 1}
queries: {rate: 0.1, watch: 0, census: 0}
faults:
- {what: cut, who: storage 0-2, from: control, at: 40s, for: 60s}
- {what: cut, who: storage 0-2, from: control, at: 130s, for: 20s}`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	s.runUntil(40*time.Second + time.Millisecond)
	s.ActOnSensor(70, api.VerbRetire)
	if err := s.ApplyRules(nil); err != nil {
		t.Fatal(err)
	}
	for _, at := range []time.Duration{41, 99, 125, 145} {
		s.runUntil(at * time.Second)
		o, _ := s.Observe(0)
		if len(o.Actions) < 2 || slices.ContainsFunc(o.Actions, func(a api.Action) bool { return a.Pending != (at < 100) }) {
			t.Errorf("at %d s the log is %+v", at, o.Actions)
		}
	}
}
