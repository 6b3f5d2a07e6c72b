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

// The flooded subregion's shard reaches no storage node, so nothing checks its clocks once they have been stopped.
func TestAShardThatWasStoppedInAnOutageRaisesItsFloodsAlarmInTime(t *testing.T) {
	t.Parallel()
	for name, tc := range map[string]struct {
		stop  string
		flood time.Duration
	}{
		"restarted": {"{what: restart, who: control 0, at: 3m}, {what: restart, who: control 1, at: 3m5s}", 4 * time.Minute},
		"paused":    {"{what: pause, who: control 0, at: 1m, for: 2m}, {what: pause, who: control 1, at: 1m, for: 2m}", 4 * time.Minute},
		// A carried digest's own date is then out of reach of that on the disk.
		"stopped for hours": {"{what: power-loss, who: cluster, at: 1m, for: 80m}", 82 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(name, fmt.Appendf(nil, `
extends: calm
layout: {subregions: 8, sensors: 20, length: 60, width: 30}
mobility: {roam: 15}
deployment: {shard_size: 2}
values: {floods: [{subregions: 1, at: %v, rise: 5s, share: 0.9, above: 130}]}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: cut, who: storage 0-5, from: backhaul, at: 30s}, %s]`, tc.flood, tc.stop))
			if err != nil {
				t.Fatal(err)
			}
			s := tellWith(t, sc, sim.Options{})
			s.runUntil(tc.flood + 90*time.Second)
			danger := slices.DeleteFunc(s.AlarmsOf(0), func(a api.Alarm) bool { return a.Kind != api.Danger })
			if len(danger) != 1 || danger[0].Late {
				t.Errorf("the danger alarms are %+v", danger)
			}
		})
	}
}
