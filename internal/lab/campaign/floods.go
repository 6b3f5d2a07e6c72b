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

// water adds floods, boils and rules where the faults are. It has dice of its
// own, so that it takes nothing from what a seed gives otherwise.
func (d dice) water() {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "water"))))
	if d.oneIn(2) {
		first := d.subregion()
		flood := values.Surge{Subregions: field.ListOf(api.Span(first, min(first+d.IntN(3), d.Layout.Subregions-1))...), Share: pick(&d, 0.25, 0.33, 0.5),
			At: max(0, d.focusAt-d.between(0, time.Minute)), For: d.between(30*time.Second, 3*time.Minute), Rise: pick(&d, 0, 0, time.Minute)}
		d.Values.Floods = append(d.Values.Floods, flood)
	}
	if d.oneIn(6) {
		d.Values.Boils = append(d.Values.Boils, values.Boil{KM: (float64(d.subregion()) + 0.5) * d.Layout.Length / 1000, At: d.moment(), For: time.Minute})
	}
	// A short window can drain within one fault.
	if d.oneIn(4) {
		over := api.Duration(pick(&d, 30*time.Second, time.Minute))
		d.Danger = []scenario.Rule{
			{Name: "high", Threshold: api.Threshold{Above: new(pick(&d, 80.0, 82.5, 90)), Share: pick(&d, 0.1, 0.3), Count: pick(&d, 1, 5), Over: over}},
			{Name: "high", Subregions: field.ListOf(d.subregion()), Threshold: api.Threshold{Level: api.LevelAction, Above: new(100.0), Count: pick(&d, 1, 3), Over: over}},
			{Name: "wet", Threshold: api.Threshold{Kind: "moisture", Above: new(55.0), Share: 0.2, Count: 5, Over: over}},
		}
		// Neighbours stand in for a storage node, so only a dead radio hides a flood altogether.
		if n := len(d.Values.Floods); n > 0 {
			flood := &d.Values.Floods[n-1]
			flood.At, flood.For = min(flood.At, stormUntil-3*time.Minute), 3*time.Minute
			d.Faults = append(d.Faults, scenario.Fault{What: scenario.Kill, Who: scenario.Target{Role: scenario.Radio}, At: flood.At + time.Minute, For: 2 * time.Minute})
		}
	}
}

// longPaths is the length of a subregion whose radio cannot carry a high share of alarming readings for good.
const longPaths = 500

// deepWater adds the weather that passes for an attack: water that makes the radio worse, and a
// flood that strains it for as long as faults strike. It has dice of its own, and may change the layout.
func (d dice) deepWater() {
	d.Rand = rand.New(rand.NewPCG(d.Seed, uint64(chance.From(d.Seed, "deep water"))))
	if d.oneIn(6) {
		d.Radio.FloodLoss, d.Radio.FloodReportLoss = pick(&d, 0.1, 0.2), pick(&d, 0, 0.1)
	}
	if !d.oneIn(6) {
		return
	}
	first := d.IntN(d.Layout.Subregions - 1)
	d.Values.Floods = append(d.Values.Floods, values.Surge{Subregions: field.ListOf(first, first+1), Share: pick(&d, 0.66, 0.8, 0.95), For: stormUntil + time.Minute})
	// Urgent reports suffer most on long paths through fast sensors. Those are costly, so only small networks get them.
	if l := &d.Layout; l.Subregions <= 4 && d.oneIn(2) {
		l.Length, l.Sensors, l.Sizes, d.Mobility.MinSpeed, d.Mobility.MaxSpeed = longPaths, 140, nil, 2, 5
		// Such a radio cannot keep up with many alarming readings, so they must end with the flood for it to recover.
		d.Values.Pressure = values.DefaultConfig().Pressure
	}
}
