package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// The levee has nine subregions. A flood rises in the middle one at 50 s, where no holder can hear of it.
func TestAFloodIsSeenFromInsideAnOutage(t *testing.T) {
	t.Parallel()
	const (
		flooded = 4
		tower   = "{what: cut, who: storage 2-6, from: backhaul, at: 40s}"
	)
	for name, more := range map[string]string{
		"cut off":       "faults: [" + tower + "]",
		"only eastward": "faults: [{what: power-loss, who: storage 0-3, at: 40s}, {what: cut, who: storage 4-6, from: backhaul, at: 40s}]",
		// The nodes that are left are two shards away, and no peers of the flooded one's.
		"only westward, across shards": "deployment: {shard_size: 1, replicas: 1}\nfaults: [{what: power-loss, who: storage 1-8, at: 40s}]",
		"robbed on the way": `faults: [{what: power-loss, who: storage 0-6, at: 40s}]
attackers: [{kind: drop-before-ack, subregions: 7}, {kind: drop-blind, sensors: 1, subregions: 5}, {kind: alter-digests, sensors: 1, subregions: 6}]`,
		"junk on the way": "faults: [" + tower + "]\nattackers: [{kind: flood, sensors: 1, subregions: 3, at: 40s}, {kind: swamp, subregions: 1, at: 90s, for: 5s}]",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(name, []byte(`
extends: storm
layout: {subregions: 9, sensors: 50, length: 150}
mobility: {roam: 40}
values: {floods: [{subregions: 4, at: 50s, share: 0.6}]}
queries: {rate: 0, watch: 0.2, census: 0}
`+more))
			if err != nil {
				t.Fatal(err)
			}
			taken, streamed := map[[2]int64]bool{}, 0
			s := tellWith(t, sc, sim.Options{
				Truth: sinkFunc(func(e truth.Event) {
					if e.Event == truth.Produced && e.Subregion == flooded && e.Kind == "pressure" && e.Value > 80 && e.Time > sim.Start.Add(50*time.Second).Stamp() {
						taken[[2]int64{int64(e.Sensor), int64(e.Time)}] = true
					}
				}),
				Streamed: func(e *loadgen.Streamed) {
					if c := e.Event.Change; c != nil {
						for _, p := range c.Pending {
							if p.Subregion == flooded && p.Time > sim.Start.Add(50*time.Second).Stamp() {
								streamed++
							}
						}
					}
				},
			})
			s.runUntil(2 * time.Minute)
			owed := taken
			taken = map[[2]int64]bool{}
			all := len(owed)
			a := s.expect(150*time.Second, flooded, api.Unavailable)
			for _, g := range a.Gaps {
				if g.Band != nil {
					delete(owed, [2]int64{int64(g.Sensor), int64(g.From)})
				}
			}
			if all < 20 || len(owed) > all/10 || streamed == 0 {
				t.Errorf("%d of %d alarming readings are not shown, and a stream had %d as pending", len(owed), all, streamed)
			}
			if danger := s.alarmsAt(s.Elapsed(), api.Danger); len(danger) != 1 || danger[0].Level != api.LevelAction || !strings.Contains(danger[0].Detail, "carried") {
				t.Errorf("the danger alarms are %+v", danger)
			}
			heard := false
			for _, down := range s.alarmsAt(s.Elapsed(), api.NodeDown) {
				heard = heard || strings.Contains(down.Detail, "are still heard")
			}
			if !heard {
				t.Error("the outage's alarm does not say what is still heard")
			}
			s.requireProof(flooded)
		})
	}
}

func TestRulesForALengthOrARiseSeeInsideAnOutage(t *testing.T) {
	t.Parallel()
	const boil = "values: {boils: [{km: 0.52, width: 50, lift: 60, at: 100s}]}\ndanger: [{above: 80, share: 0.25, count: 9, within: 50}]"
	for name, tc := range map[string]struct{ more, says string }{
		"sensors that move":  {boil + "\nmobility: {roam: 40}", "may lie within 50 m"},
		"sensors that stand": {boil + "\nmobility: {min_speed: 0, max_speed: 0, roam: 40}", "carried along the levee"},
		"a rise":             {"values: {floods: [{subregions: 3, at: 100s, share: 0.6}]}\ndanger: [{rise: 10}]\nmobility: {roam: 40}", "have risen by 10 kPa"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(name, []byte(`
extends: storm
layout: {subregions: 7, sensors: 60, length: 150}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: cut, who: storage 1-5, from: backhaul, at: 40s}]
`+tc.more))
			if err != nil {
				t.Fatal(err)
			}
			danger := tellWith(t, sc, sim.Options{}).alarmsAt(200*time.Second, api.Danger)
			if len(danger) != 1 || !slices.Equal(danger[0].Subregions, []int{3}) || !strings.Contains(danger[0].Detail, tc.says) {
				t.Errorf("got %+v", danger)
			}
		})
	}
}
