package sim_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// playStorm plays two shards to the end of a story, under a danger list.
func playStorm(t *testing.T, water, rules string, lasts time.Duration) story {
	t.Helper()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 6, sensors: 60, length: 200}
deployment: {shard_size: 3}
mobility: {roam: 60}
queries: {rate: 0, watch: 0, census: 0}
`+water+"\ndanger: "+rules))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	s.runUntil(lasts)
	return s
}

// Each story is played twice. What a trial finds in the run whose own rules never alarm must be what the other run really raised.
func TestATrialOfRulesGivesTheAlarmsThatTheyReallyRaise(t *testing.T) {
	const never, lasts = "[{above: 3000}]", 12 * time.Minute
	for name, c := range map[string]struct {
		water, rules string
		alarms       int
	}{
		"two floods across the shards": {"values: {floods: [{subregions: 2-3, at: 60s, for: 90s, share: 0.6}, {subregions: 2, at: 8m, share: 0.3}]}", "[]", 3},
		"a boil on the shards' border": {"values: {boils: [{km: 0.605, width: 40, lift: 90, at: 1m, for: 3m}]}", "[]", 2},
		"calm weather":                 {"", "[]", 0},
		"a rise":                       {"values: {floods: [{subregions: 4, at: 2m, rise: 2m, share: 0.9}]}", "[{rise: 12, level: action}]", 1},
		"a spike, and dry ground": {"values: {spikes: [{sensor: 331, value: 172, at: 70s}, {sensor: 10, value: 2, at: 6m, for: 2m}]}",
			"[{above: 165, over: 1m}, {name: dry, kind: moisture, below: 5, count: 3, subregions: 0-2}]", 2},
		"a long window, sealed as it goes": {"protocol: {seal_after: 2m}\nvalues: {floods: [{subregions: 1, at: 1m, for: 1m, share: 0.6}]}", "[{above: 95, count: 8, over: 5m}]", 1},
		"sensors that drown":               {"values: {floods: [{subregions: 1, at: 30s, for: 130s, share: 0.6}]}\nfaults: [{what: kill, who: subregion 1, share: 0.6, at: 150s}]", "[]", 1},
		"a node that stays cut off": {"values: {floods: [{subregions: 1, at: 4m, share: 0.8}]}\nfaults: [{what: kill, who: storage 1, at: 2m}]",
			"[{above: 80, count: 15}]", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			real, other := playStorm(t, c.water, c.rules, lasts), playStorm(t, c.water, never, lasts)
			raised := real.alarmsAt(lasts, api.Danger)
			tried, err := other.TryRules(t.Context(), real.Plan.Danger)
			if err != nil || len(raised) != c.alarms || len(tried) != len(raised) || len(other.alarmsAt(other.Elapsed(), api.Danger)) > 0 {
				t.Fatalf("raised %+v\ntried %+v: %v", raised, tried, err)
			}
			inOrder := func(a, b []int, at, bAt api.Time) int {
				return cmp.Or(cmp.Compare(a[0]/3, b[0]/3), cmp.Compare(at, bAt))
			}
			slices.SortFunc(raised, func(a, b api.Alarm) int { return inOrder(a.Affected, b.Affected, a.Opened, b.Opened) })
			slices.SortFunc(tried, func(a, b api.TriedAlarm) int { return inOrder(a.Subregions, b.Subregions, a.Opened, b.Opened) })
			for i := range raised {
				if problem := differs(&tried[i], &raised[i]); problem != "" {
					t.Errorf("they differ in %s:\nraised %+v, peak %v\ntried  %+v, peak %v", problem, raised[i], raised[i].Peak, tried[i], tried[i].Peak)
				}
			}
		})
	}
}

// differs allows for a reading's way to the control center, and for how often each looks.
func differs(tried *api.TriedAlarm, raised *api.Alarm) string {
	const slack = 6
	apart := func(a, b api.Time) float64 { return math.Abs(float64(a-b)) / 1000 }
	switch {
	case !slices.Equal(tried.Subregions, raised.Affected) || tried.Level != raised.Level:
		return "place or level"
	case apart(tried.Opened, raised.Opened) > slack:
		return fmt.Sprintf("when they open, by %v s", apart(tried.Opened, raised.Opened))
	case (tried.Closed == nil) != (raised.Closed == nil):
		return "whether they close"
	case tried.Closed != nil && apart(*tried.Closed, *raised.Closed) > slack:
		return fmt.Sprintf("when they close, by %v s", apart(*tried.Closed, *raised.Closed))
	case tried.Closed != nil && !slices.Equal(slices.Sorted(slices.Values(tried.Rules)), slices.Sorted(slices.Values(raised.Rules))):
		return "their rules"
	case tried.Peak.Value != raised.Peak.Value || tried.Peak.Time != raised.Peak.Time:
		return "their peak"
	}
	return ""
}
