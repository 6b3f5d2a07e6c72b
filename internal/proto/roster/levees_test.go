package roster

import (
	"slices"
	"strings"
	"testing"
)

func TestNothingOfThePlanCrossesABreak(t *testing.T) {
	c := DefaultConfig(0, 10)
	c.Sensors, c.Breaks, c.ShardSize, c.Reach = slices.Repeat([]int{2}, 10), []int{3, 7}, 7, 2
	first, err := NewPlan(c)
	if err != nil {
		t.Fatal(err)
	}
	longer := amendedBy(t, first, Amendment{Growth: &Growth{Subregions: 1, Sensors: 2, From: 1}})
	p := amendedBy(t, longer, Amendment{Growth: &Growth{Subregions: 3, Sensors: 2, Spares: 1, Break: true, From: 2}})
	for _, levee := range []Span{{0, 2}, {3, 6}, {7, 10}, {11, 13}} {
		for s := range levee.All {
			reached := slices.Concat(p.Holders(s), p.Held(s), slices.Collect(p.LogsOf(Span{s, s}).All), slices.Collect(p.BlockOf(s).All))
			for _, id := range p.Members(s) {
				reached = slices.AppendSeq(reached, p.Territory(id).All)
			}
			if p.Levee(s) != levee || slices.Min(reached) < levee.First || slices.Max(reached) > levee.Last {
				t.Errorf("subregion %d of levee %v reaches %v", s, p.Levee(s), reached)
			}
			if holders := slices.Compact(slices.Sorted(slices.Values(p.Holders(s)))); len(holders) != 3 {
				t.Errorf("subregion %d is kept by %v", s, holders)
			}
			if s < first.Subregions() && !slices.Equal(first.Backups(s), p.Backups(s)) {
				t.Errorf("growth has moved the backups of %d", s)
			}
		}
	}
	if !slices.Contains(p.LinkedTo(0), p.ReplicasOf(1)[0]) {
		t.Error("revisions cannot pass between two shards that meet at a break")
	}
}

func TestALeveeHasAtLeastThreeSubregions(t *testing.T) {
	for _, breaks := range [][]int{{2}, {8}, {3, 5}, {6, 3}, {0}, {10}, {-4}} {
		c := DefaultConfig(0, 10)
		c.Breaks = breaks
		if _, err := NewPlan(c); err == nil || !strings.Contains(err.Error(), "3 or more subregions") {
			t.Errorf("breaks %v: %v", breaks, err)
		}
	}
	if _, err := planWith(t, 10).Amended(Amendment{Edition: 1, Growth: &Growth{Subregions: 2, Sensors: 1, Break: true, From: 1}}); err == nil {
		t.Error("a levee of two subregions has been added")
	}
}
