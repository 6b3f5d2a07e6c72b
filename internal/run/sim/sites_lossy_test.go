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

func lossySite(t *testing.T, seed int, link, faults string) story {
	t.Helper()
	sc, err := scenario.Parse("lossy", fmt.Appendf(nil, `
extends: calm
seed: %d
layout: {subregions: 6, sensors: 30, length: 100}
values: {pressure: {mean: 70}}
deployment: {backhaul: %s, shard_size: 2}
queries: {rate: 1, watch: 1, census: 0}
faults: [{what: degrade, who: site 0, at: 20s, loss: 0.4}, %s]`, seed, link, faults))
	if err != nil {
		t.Fatal(err)
	}
	return tellWith(t, sc, sim.Options{AskPoor: true})
}

func (s story) blamesStorage(replica int) bool {
	o, _ := s.Observe(replica)
	return slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.NodeDown && slices.Contains(a.Affected, 3) })
}

// The checker judges the alarms. Which probes are lost is chance, so this tries several seeds.
func TestALossySiteBlamesNoSoundNodeBeforeItKnowsItself(t *testing.T) {
	t.Parallel()
	for seed := range 10 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := lossySite(t, seed, [...]string{"cellular", "satellite"}[seed%2], "{what: kill, who: storage 3, at: 50s}")
			if s.runUntil(59 * time.Second); !s.blamesStorage(1) {
				t.Error("the sound site has no alarm about the dead node")
			}
		})
	}
}

func TestALossySiteThatIsLeftAloneStillReportsADeadNode(t *testing.T) {
	t.Parallel()
	s := lossySite(t, 1, "cellular", "{what: kill, who: site 1, at: 20s}, {what: kill, who: storage 3, at: 30s}")
	if s.runUntil(100 * time.Second); !s.blamesStorage(0) {
		t.Error("there is no alarm")
	}
}

func TestKnownIssueALossySiteThatIsLeftAloneReportsADeadNodeLate(t *testing.T) {
	t.Parallel()
	found := ""
	for seed := range 3 {
		s := lossySite(t, seed, "cellular", "{what: kill, who: site 1, at: 20s}, {what: kill, who: storage 3, at: 30s}")
		if s.runUntil(50 * time.Second); !s.blamesStorage(0) {
			found = "a node has been dead for 20 s, and has no alarm"
		}
	}
	known.Issue(t, found)
}
