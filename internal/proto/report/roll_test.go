package report

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func TestARollCannotBeChangedReplayedOrSealedFromAfar(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 8))
	if err != nil {
		t.Fatal(err)
	}
	sealer, now := plan.Members(2)[0], plan.Start.Add(time.Hour)
	key := keys.Authority{Secret: keys.Secret{1}}.Sensor(plan, sealer).MAC()
	page, place := PageOf(plan, plan.Members(3)[203])
	roll := NewRoll(page)
	roll.Add(place)
	roll.Seal(plan, now, sealer, key)
	if sealed, genuine := roll.Open(plan, now.Add(2*time.Minute), key); !genuine || sealed != now || !roll.Possible(plan) || !roll.Names(place) || roll.Page() != page {
		t.Fatalf("%v opens as sealed at %v: %v", roll, sealed, genuine)
	}
	if _, genuine := roll.Open(plan, now.Add(256*rollTick), key); genuine {
		t.Error("it is good again when its date comes round")
	}
	for bit := range 8 * RollSize {
		changed := roll
		changed[bit/8] ^= 1 << (bit % 8)
		if _, genuine := changed.Open(plan, now, key); genuine {
			t.Errorf("bit %d can be changed", bit)
		}
	}
	for _, home := range []int{5, 8} {
		far := NewRoll(Page{Home: home})
		if far.Seal(plan, now, sealer, key); far.Possible(plan) {
			t.Errorf("a sensor of subregion 2 can seal for %d", home)
		}
	}
}
