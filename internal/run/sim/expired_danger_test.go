package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestAFloodThatComesLaterThanTheRetentionIsTold(t *testing.T) {
	t.Parallel()
	s := watch(t, `
layout: {subregions: 4, sensors: 60, length: 150}
mobility: {roam: 0}
protocol: {retention: 3m}
values: {floods: [{subregions: 3, at: 30s, for: 60s, rise: 1s, share: 0.9, above: 130}]}
faults: [{what: strand, who: subregion 3, at: 15s, for: 6m}]`).story
	if alarms := s.alarmsAt(9*time.Minute, api.Danger); len(alarms) != 1 || !alarms[0].Late || alarms[0].Level != api.LevelAction {
		t.Errorf("got %+v", alarms)
	}
}

// The second shard is down for longer than the retention, and the first follows the flooded subregion's log too.
func TestNoShardExpiresAFloodThatItsNeighbourHasYetToJudge(t *testing.T) {
	t.Parallel()
	s := watch(t, `
layout: {subregions: 6, sensors: 60, length: 150}
mobility: {roam: 0}
protocol: {retention: 2m}
deployment: {shard_size: 3, replicas: 1}
values: {floods: [{subregions: 3, at: 90s, for: 40s, rise: 1s, share: 0.9, above: 130}]}
faults: [{what: kill, who: control 1, at: 70s, for: 5m}]`).story
	s.runUntil(9 * time.Minute)
	o, _ := s.Observe(1)
	if !slices.ContainsFunc(o.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger && slices.Contains(a.Subregions, 3) }) {
		t.Errorf("got %+v", o.Alarms)
	}
}

// The boil lies across the border of two shards, and neither side meets the rule by itself.
func TestKnownIssueABoilOnABorderExpiresWhileOneShardIsDown(t *testing.T) {
	t.Parallel()
	told := func(retention string) bool {
		s := watch(t, `
layout: {subregions: 6, sensors: 60, length: 150}
mobility: {roam: 0}
protocol: {retention: `+retention+`}
deployment: {shard_size: 3, replicas: 1}
danger: [{above: 100, count: 10, within: 60, over: 1m}]
values: {floods: [], boils: [{km: 0.46, width: 40, lift: 150, at: 90s, for: 40s}]}
faults: [{what: kill, who: control 1, at: 70s, for: 5m}]`).story
		s.runUntil(9 * time.Minute)
		west, _ := s.Observe(0)
		east, _ := s.Observe(1)
		return slices.ContainsFunc(slices.Concat(west.Alarms, east.Alarms), func(a api.Alarm) bool { return a.Kind == api.Danger })
	}
	if !told("1h") {
		t.Fatal("there is no alarm with a long retention")
	}
	known.IssueIf(t, !told("2m"), "the rule is met, and there is no alarm")
}

// Three minutes hold about 180 of the readings. Only an earlier release makes such a network.
func TestKnownIssueAnEarlierReleasesRuleSeesNoMoreThanTheRetention(t *testing.T) {
	t.Parallel()
	alarms := func(retention string) int {
		sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
queries: {rate: 0, watch: 0, census: 0}
layout: {subregions: 3, sensors: 60, length: 150}
mobility: {roam: 0}
danger: [{above: 80, count: 350, over: 10m}]
values: {floods: [{subregions: 1, at: 30s, rise: 1s, share: 0.95}]}
protocol: {retention: `+retention+`}`))
		if err != nil {
			t.Fatal(err)
		}
		s, err := sim.New(sc, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		return len(story{t, s}.alarmsAt(9*time.Minute, api.Danger))
	}
	if alarms("1h") == 0 {
		t.Fatal("there is no alarm with a long retention")
	}
	known.IssueIf(t, alarms("3m") == 0, "the rule is met, and there is no alarm")
}
