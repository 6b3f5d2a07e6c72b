package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// Once the node is back, every process of both shards has a flood's evidence to send to the same holders.
func TestProcessesThatSealAtOnceDoNotCrowdANarrowLink(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{2, 4} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), fmt.Appendf(nil, `
extends: calm
layout: {subregions: 4, sensors: 140, length: 400}
protocol: {seal_after: 1m}
deployment: {replicas: %d, shard_size: 2, backhaul: {round_trip: 1ms, mbits: 0.256}}
values: {floods: [{subregions: 0-3, at: 20s, for: 5m, share: 0.6}]}
queries: {rate: 4, watch: 0, census: 0}
faults: [{what: kill, who: storage 1, at: 60s, for: 90s}]`, replicas))
			if err != nil {
				t.Fatal(err)
			}
			var after []loadgen.Exchange
			s := tellWith(t, sc, sim.Options{Exchange: func(x *loadgen.Exchange) {
				if x.Sent.Sub(sim.Start) > 152*time.Second {
					after = append(after, *x)
				}
			}})
			s.runUntil(4 * time.Minute)
			expectAvailable(t, after, 1)
			for _, subregion := range []int{1, 2} {
				if len(segment.Store{Disk: s.Disk(2)}.In(segment.IntervalAt(s.Plan, subregion, 1))) < 2 {
					t.Errorf("storage 2 lacks the readings or the evidence of subregion %d", subregion)
				}
			}
		})
	}
}
