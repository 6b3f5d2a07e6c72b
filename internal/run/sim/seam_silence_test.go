package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// Subregions 3 to 5 are added later, so storage 3 is no backup of storage 2. Without witnesses, nothing tells of a sensor that has crossed their border.
func TestSensorsThatWalkIntoAnOutageWhereTheLeveeHasGrownAreNotCalledSilent(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
seed: 1
layout: {subregions: 3, sensors: 60, length: 300}
mobility: {roam: 240}
protocol: {witnesses: 0}
queries: {rate: 0.1, watch: 0, census: 0}
changes: [{at: 10s, subregions: 6}]
faults: [{what: kill, who: storage 0-2, at: 150s}, {what: kill, who: subregion 3, share: 0.3, at: 6m}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{RememberAll: true})
	alarmsAt := func(at time.Duration) bool {
		s.runUntil(at)
		o, _ := s.Observe(0)
		return slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Silence })
	}
	if alarmsAt(6 * time.Minute) {
		t.Error("living sensors raise an alarm")
	}
	if !alarmsAt(7*time.Minute + 30*time.Second) {
		t.Error("drowned ones raise none")
	}
}
