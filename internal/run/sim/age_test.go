package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// Each network passes a period where its number takes another bit. A backlog, a cheat, a restart and a sealed segment all straddle it.
func TestAnOldNetworkWorksAsANewOneDoes(t *testing.T) {
	for name, c := range map[string]struct {
		period time.Duration
		passes roster.Period
	}{
		"16 years":        {30 * time.Second, 1 << 24},
		"68 years at 1 s": {time.Second, 1 << 31},
		"96 years at 1 m": {time.Minute, 3 << 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			turn := time.Duration(c.passes) * c.period
			sc, err := scenario.Parse("old", fmt.Appendf(nil, `
extends: calm
layout: {subregions: 4, sensors: 6, length: 40, width: 20}
mobility: {roam: 10}
protocol: {period: %v, seal_after: 6m, retention: 1h, transmit_budget: 1}
values: {pressure: {mean: 69}}
queries: {rate: 0.2, watch: 0, census: 1}
attackers: [{kind: hide, subregions: 3, at: 4m}]
faults:
  - {what: power-loss, who: storage 1, at: 4m30s, for: 45s}
  - {what: restart, who: control 0, at: 8m}
  - {what: restart, who: control 1, at: 9m}
`, c.period))
			if err != nil {
				t.Fatal(err)
			}
			age := turn - 5*time.Minute
			sc.Attackers[0].At += age
			for i := range sc.Faults {
				sc.Faults[i].At += age
			}
			s := tellWith(t, sc, sim.Options{Age: age, RememberAll: true, Encode: true})
			q := api.Query{Kind: "pressure", From: sim.Start.Add(turn - 2*time.Minute).Stamp(), To: sim.Start.Add(turn + 2*time.Minute).Stamp()}
			for _, after := range []time.Duration{5 * time.Minute, 11 * time.Minute} {
				s.runUntil(turn + after)
				q.Subregions = []int{0, 1, 2}
				a, err := s.Ask(t.Context(), q)
				if err != nil {
					t.Fatal(err)
				}
				if a.Label != api.Complete || len(a.Readings) < int(8*4*time.Minute/c.period) {
					t.Errorf("%v later it is %s, with %d readings: %+v", after, a.Label, len(a.Readings), a.Subregions)
				}
				q.Subregions = []int{0, 1, 2, 3}
				if a, err = s.Ask(t.Context(), q); err != nil || a.Subregions[3].Label != api.Suspect {
					t.Errorf("%v later the cheat's part is %+v, %v", after, a.Subregions[3], err)
				}
				if verdict, err := s.ProveAndVerify(t.Context(), q); verdict == nil || err != nil {
					t.Errorf("the proof %v later: %v", after, err)
				}
			}
		})
	}
}
