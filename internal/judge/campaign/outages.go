package campaign

import (
	"math/rand/v2"
	"time"

	"example.com/levee/internal/world/chance"
	"example.com/levee/internal/world/scenario"
)

// outage has a run of neighbours lose their cell tower or their power together, in one seed
// of four. It has dice of its own, so that it takes nothing from what a seed gives otherwise.
func (d dice) outage() (faults []scenario.Fault) {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "outage"))))
	if !d.oneIn(4) {
		return nil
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
		drown := scenario.Fault{What: scenario.Kill, Who: scenario.Target{Role: scenario.Subregion, Index: d.IntN(d.Layout.Subregions)},
			Share: pick(&d, 0.5, 1), At: d.between(stormFrom, out.At+time.Minute)}
		drown.For = stormUntil - drown.At
		faults = append(faults, drown)
	}
	return append(faults, out)
}
