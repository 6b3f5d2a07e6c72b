package report

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

// This is what a control process does with a digest that has come before. The simulator's priceOfRepeat rests on it.
func BenchmarkARepeatedDigest(b *testing.B) {
	plan, err := roster.NewPlan(roster.DefaultConfig(1e18, 200))
	if err != nil {
		b.Fatal(err)
	}
	now, repeats := plan.Start.Add(time.Hour), Repeats{Size: 1 << 14}
	var all []Carried
	for s := range plan.Subregions() {
		for _, id := range plan.Members(s) {
			if plan.Kind(id) == roster.Pressure {
				claim := Claim{Slot: roster.Slot{Sensor: id, Period: plan.LastDue(id, now)}, Band: 20, Subregion: s}
				all = append(all, Digest{Claim: claim, Tag: keys.Tag(id)}.Carried(plan))
				repeats.Note(all[len(all)-1])
			}
		}
	}
	const stride = 7919 // a prime, so that they come in no order
	for i := 0; b.Loop(); i++ {
		c := all[i*stride%len(all)]
		if _, ok := c.Digest(plan, now); !ok || !repeats.Has(c) {
			b.Fatal("a digest is not known")
		}
	}
}
