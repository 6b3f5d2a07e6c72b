package campaign

import (
	"cmp"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/field"
	"example.com/levee/internal/world/scenario"
)

// One seed in breaksEvery has breaks, unless it is an overload or a takeover.
const breaksEvery = 7

// DrawApart is Draw on a network of two or three levees, whose districts may be redrawn.
func DrawApart(seed uint64) (*scenario.Scenario, error) {
	d := newDice(seed, "campaign")
	d.apart = true
	if err := d.drawAll(); err != nil {
		return nil, err
	}
	return d.Scenario, d.Check()
}

// breaks parts the network into levees. Its shards may begin at a break or anywhere else.
func (d *dice) breaks() {
	if !d.apart {
		return
	}
	d, l := d.own("breaks"), &d.Layout
	l.Subregions = max(l.Subregions, pick(d, 6, 6, 7, 8, 9))
	l.Breaks = []int{roster.ShortestLevee + d.IntN(l.Subregions-2*roster.ShortestLevee+1)}
	if l.Subregions == 3*roster.ShortestLevee && d.oneIn(2) {
		l.Breaks = []int{roster.ShortestLevee, 2 * roster.ShortestLevee}
	}
	d.Deployment.ShardSize = pick(d, 200, 200, l.Breaks[0], l.Breaks[0], 2, 3, 4, 5)
}

// districts gives a network of several levees two districts, and moves their border during the storm.
func (d *dice) districts() {
	if !d.apart {
		return
	}
	d = d.own("districts")
	draw := func() []scenario.District {
		border := 1 + d.IntN(d.Layout.Subregions-1)
		return []scenario.District{
			{Name: "West", Subregions: field.ListOf(api.Span(0, border-1)...)}, {Name: "East", Subregions: field.ListOf(api.Span(border, d.Layout.Subregions-1)...)},
		}
	}
	if d.oneIn(2) {
		d.Layout.Districts = draw()
	}
	for range d.IntN(3) {
		d.Changes = append(d.Changes, scenario.Change{At: d.between(stormFrom, stormUntil), Districts: draw()})
	}
	slices.SortStableFunc(d.Changes, func(a, b scenario.Change) int { return cmp.Compare(a.At, b.At) })
}
