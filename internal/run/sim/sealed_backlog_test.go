package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The flood is too low to be carried, and its sensors drown, so its thin window waits for minutes. By then it is old enough to be sealed.
func TestALateFloodIsJudgedThoughItIsSealedAndBothReplicasLoseTheirDisks(t *testing.T) {
	t.Parallel()
	faults := "{what: kill, who: subregion 4, share: 0.33, at: 22s}, {what: cut, who: storage 2-6, from: backhaul, at: 22s, for: 140s}, " +
		"{what: wipe, who: control 0, at: 230s, for: 1s}, {what: wipe, who: control 1, at: 230s, for: 1s}"
	for s := 2; s <= 6; s++ {
		faults += fmt.Sprintf(", {what: kill, who: subregion %d, at: 80s}", s)
	}
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 12, sensors: 24, length: 100, width: 30}
mobility: {min_speed: 0, max_speed: 0}
protocol: {period: 10s, transmit_budget: 0.3, seal_after: 1m, pressure: {high: 140}}
danger: [{name: flood, above: 80, share: 0.8, count: 8, over: 20s, level: action}]
values: {pressure: {mean: 40, spread: 3}, floods: [{subregions: 4, at: 40s, for: 30s, rise: 1s, share: 0.99}]}
queries: {rate: 0, watch: 0, census: 0}
faults: [`+faults+`]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	if early := s.alarmsAt(229*time.Second, api.Danger); len(early) > 0 {
		t.Fatalf("it was not put off, so the test shows nothing: %+v", early)
	}
	if alarms := s.alarmsAt(10*time.Minute, api.Danger); len(alarms) != 1 {
		t.Errorf("got %+v", alarms)
	}
}
