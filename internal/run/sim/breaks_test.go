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

// onOneLeveeOrTwo tells a story on six subregions of one shard, without a break and with one before subregion 3, at km 0.6.
// see returns what it has found, which must be as wanted for each.
func onOneLeveeOrTwo(t *testing.T, more, joined, apart string, see func(story) any) {
	t.Parallel()
	for breaks, want := range map[string]string{"[]": joined, "[3]": apart} {
		t.Run(breaks, func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Parse(t.Name(), []byte(`
extends: storm
layout: {subregions: 6, sensors: 80, length: 200, breaks: `+breaks+`}
mobility: {roam: 60}
queries: {rate: 0, watch: 0, census: 0.5}
`+more))
			if err != nil {
				t.Fatal(err)
			}
			if got := fmt.Sprint(see(tellWith(t, sc, sim.Options{}))); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func placesOf(alarms []api.Alarm) (places [][]int) {
	for _, a := range alarms {
		places = append(places, a.Affected)
	}
	slices.SortFunc(places, slices.Compare)
	return places
}

func TestFloodsOnTwoLeveesAreTwoAlarms(t *testing.T) {
	onOneLeveeOrTwo(t, "values: {floods: [{subregions: 2-3, at: 20s, share: 0.8}]}", "[[2 3]]", "[[2] [3]]",
		func(s story) any { return placesOf(s.alarmsAt(2*time.Minute, api.Danger)) })
}

func TestNoLengthIsJudgedAcrossABreak(t *testing.T) {
	onOneLeveeOrTwo(t, `
values: {boils: [{km: 0.6, width: 100, lift: 150, at: 10s}]}
danger: [{above: 110, count: 60, within: 120}]`, "true", "false",
		func(s story) any { return len(s.alarmsAt(3*time.Minute, api.Danger)) > 0 })
}

func TestNoSilenceIsChargedAcrossABreak(t *testing.T) {
	onOneLeveeOrTwo(t, "faults: [{what: kill, who: subregion 3, share: 0.3, at: 20s}]", "gaps-explained", "complete",
		func(s story) any { return s.ask(5*time.Minute, 2).Label })
}

func TestALeveeNeedsNoNodeOfAnother(t *testing.T) {
	onOneLeveeOrTwo(t, "faults: [{what: kill, who: storage 3-5, at: 20s}]", "2", "3", func(s story) any {
		s.runUntil(2 * time.Minute)
		o, _ := s.Observe(0)
		return o.Nodes[2].Copies
	})
}

func TestNoTrainCrossesABreak(t *testing.T) {
	onOneLeveeOrTwo(t, `
values: {floods: [{subregions: 3, at: 40s, share: 0.8}]}
faults: [{what: cut, who: storage 3-5, from: backhaul, at: 20s}]`, "true", "false",
		func(s story) any { return len(s.alarmsAt(4*time.Minute, api.Danger)) > 0 })
}
