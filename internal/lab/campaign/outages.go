package campaign

import (
	"math/rand/v2"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/values"
)

// outage has a run of neighbours lose their cell tower or their power together, in one seed
// of four. It has dice of its own, so that it takes nothing from what a seed gives otherwise.
func (d dice) outage() (faults []scenario.Fault) {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "outage"))))
	if !d.oneIn(4) {
		if d.oneIn(6) { // with no outage to put it off, an alarm is due before the storm ends
			faults = append(faults, d.drowning(time.Minute))
		}
		return faults
	}
	nodes := 2 + d.IntN(d.Layout.Subregions-1)
	run := scenario.Target{Role: scenario.Storage, Index: d.IntN(d.Layout.Subregions - nodes + 1), More: nodes - 1}
	// It lasts long enough for sensors to miss two slots.
	out := scenario.Fault{What: scenario.PowerLoss, Who: run, At: d.between(stormFrom, stormUntil-2*time.Minute)}
	out.For = d.between(90*time.Second, stormUntil-out.At)
	if d.oneIn(2) {
		out.What, out.From = scenario.Cut, scenario.BackhaulLinks
	}
	if d.oneIn(4) { // sensors really drown, under it or elsewhere
		faults = append(faults, d.drowning(out.At+time.Minute))
	}
	if d.oneIn(2) { // its alarming readings are carried along the levee
		d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(api.Span(run.Index, run.Index+run.More)...), Share: 0.33, At: out.At, For: out.For})
	}
	return append(faults, out)
}

// drowning kills half of a subregion's sensors or all, from before a given time until the storm's end.
func (d *dice) drowning(by time.Duration) scenario.Fault {
	f := scenario.Fault{What: scenario.Kill, Who: scenario.Target{Role: scenario.Subregion, Index: d.IntN(d.Layout.Subregions)},
		Share: pick(d, 0.5, 1), At: d.between(stormFrom, by)}
	f.For = stormUntil - f.At
	return f
}
