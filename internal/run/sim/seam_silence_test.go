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

// Subregions 3 to 5 are added later, so storage 3 is no backup of storage 2. Without witnesses, nothing tells of a sensor that has crossed their border.
func TestSensorsThatWalkIntoAnOutageWhereTheLeveeHasGrownAreNotCalledSilent(t *testing.T) {
	t.Parallel()
	drownBesideAGrowth(t, 0.8, 79*time.Second)
	// Beside any outage, worn relays account for up to a third, for five minutes and the lag.
	drownBesideAGrowth(t, 0.3, 5*time.Minute+20*time.Second)
}

func drownBesideAGrowth(t *testing.T, share float64, alarmWithin time.Duration) {
	sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: calm
seed: 1
layout: {subregions: 3, sensors: 60, length: 300}
mobility: {roam: 240}
protocol: {witnesses: 0}
queries: {rate: 0.1, watch: 0, census: 0}
changes: [{at: 10s, subregions: 6}]
faults: [{what: kill, who: storage 0-2, at: 150s}, {what: kill, who: subregion 3, share: %v, at: 6m}]`, share))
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
	if !alarmsAt(6*time.Minute + alarmWithin) {
		t.Errorf("a share of %v that drown raise none", share)
	}
}
