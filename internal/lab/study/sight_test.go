package study

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

func TestSightCountsWhatNeverSurfacedByItsDistanceFromALink(t *testing.T) {
	o := Sight{Apart: 14, Backhaul: "satellite", What: scenario.Cut, Share: 0.33, For: 150 * time.Second}
	sc, err := o.scenario()
	if err != nil {
		t.Fatal(err)
	}
	plan, err := roster.NewPlan(roster.DefaultConfig(sim.Start, sc.Layout.Subregions))
	if err != nil {
		t.Fatal(err)
	}
	taken := sim.Start.Add(sightOutAt + time.Minute)
	w := &sighting{shown: map[[2]int64]roster.Time{{13, int64(taken.Stamp())}: taken.Add(10 * time.Second)}}
	for _, s := range []int{7, 13} {
		w.Record(truth.Event{Event: truth.Produced, Kind: "pressure", Sensor: s, Subregion: s, Time: taken.Stamp(), Value: 90})
	}
	if err := o.measure(plan, w); err != nil || len(o.Depths) != 2 {
		t.Fatal(o.Depths, err)
	}
	if near, far := o.Depths[0], o.Depths[1]; near.To != 5 || near.Seen.Count != 1 || far.From != 6 || far.To != 7 || far.Seen.Of != 1 || far.Seen.Count != 0 {
		t.Errorf("%+v", o.Depths)
	}
}
