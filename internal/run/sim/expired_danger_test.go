package sim_test

import (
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
