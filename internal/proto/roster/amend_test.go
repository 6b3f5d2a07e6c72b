package roster

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func drawAmendment(t *rapid.T, p *Plan) Amendment {
	a := Amendment{Edition: p.Edition() + 1, Replicas: rapid.IntRange(0, 5).Draw(t, "replicas")}
	if rapid.Bool().Draw(t, "grows") {
		a.Growth = &Growth{Subregions: rapid.IntRange(0, 5).Draw(t, "subregions"), Sensors: rapid.IntRange(1, 4).Draw(t, "sensors"),
			Spares: rapid.IntRange(0, 2).Draw(t, "spares"), From: Period(10 * a.Edition)}
	}
	return a
}

func TestAnAmendmentOnlyAdds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := DefaultConfig(0, 0)
		c.Sensors, c.Spares, c.ShardSize = rapid.SliceOfN(rapid.IntRange(1, 5), 2, 6).Draw(t, "sizes"), rapid.IntRange(0, 2).Draw(t, "first spares"), 3
		before, err := NewPlan(c)
		for i := 0; i < 4 && err == nil; i++ {
			var after *Plan
			if after, err = before.Amended(drawAmendment(t, before)); err == nil {
				requireNothingChanged(t, before, after)
				requireWholeRoster(t, before, after)
				before = after
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

func requireNothingChanged(t *rapid.T, before, after *Plan) {
	for s := range before.Subregions() {
		if members := before.Members(s); !slices.Equal(after.Members(s)[:len(members)], members) || !slices.Equal(after.Backups(s), before.Backups(s)) || after.StartOf(s) != before.StartOf(s) {
			t.Fatalf("subregion %d has changed", s)
		}
	}
	for id := range SensorID(before.IDs()) {
		if after.Spare(id) != before.Spare(id) || after.Territory(id) != before.Territory(id) || after.FirstPeriod(id) != before.FirstPeriod(id) {
			t.Fatalf("sensor %d has changed", id)
		}
	}
	for c := range before.Controls() {
		if after.Serves(c) != before.Serves(c) || after.Rank(c) != before.Rank(c) || after.FirstOwned(c) != before.FirstOwned(c) {
			t.Fatalf("control %d has changed", c)
		}
	}
	if after.ID() != before.ID() || after.Origin().Under(after.Amendments()).IDs() != after.IDs() || after.Under(before.Amendments()) != after {
		t.Fatal("the plan does not follow from its amendments")
	}
}

func requireWholeRoster(t *rapid.T, before, after *Plan) {
	seen := map[SensorID]bool{}
	for s := range after.Subregions() {
		for i, id := range after.Members(s) {
			if home, member := after.Home(id); seen[id] || home != s || member != i || after.Spare(id) != (i >= after.Sensors[s]) {
				t.Fatalf("member %d of subregion %d is sensor %d, whose home is %d/%d", i, s, id, home, member)
			}
			seen[id] = true
			from := after.FirstPeriod(id)
			if !before.Exists(id) && (from != Period(10*after.Edition()) || after.Allows(Slot{Sensor: id, Period: from - 1}, s) || !after.Allows(Slot{Sensor: id, Period: from}, s) || after.Knowing(id).IDs() != after.IDs()) {
				t.Fatalf("added sensor %d begins in period %d", id, from)
			}
		}
		if holders := after.Holders(s); slices.Min(holders) < s-StorageReach || slices.Max(holders) > min(s+StorageReach, after.Subregions()-1) {
			t.Fatalf("subregion %d is kept by %v", s, holders)
		}
	}
	controls := slices.Compact(slices.Sorted(slices.Values(after.ActiveControls())))
	if len(seen) != after.IDs() || len(controls) != after.Shards()*after.Replicas {
		t.Fatalf("%d of %d ids are members, and the controls are %v", len(seen), after.IDs(), controls)
	}
}

func TestSegmentsKeepTheirLength(t *testing.T) {
	p, _ := NewPlan(DefaultConfig(0, 4))
	if sooner, err := p.Amended(Amendment{Edition: 1, SealAfter: time.Hour}); err != nil || sooner.IntervalPeriods() != p.IntervalPeriods() {
		t.Errorf("the segments' length changed (%v)", err)
	}
	for name, a := range map[string]Amendment{
		"sealing within a segment": {Edition: 1, SealAfter: time.Minute}, "a missed edition": {Edition: 2}, "too many replicas": {Edition: 1, Replicas: MaxReplicas + 1},
		"fewer subregions": {Edition: 1, Growth: &Growth{Subregions: -1, From: 1}}, "empty subregions": {Edition: 1, Growth: &Growth{Subregions: 1, From: 1}},
	} {
		if _, err := p.Amended(a); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
