package revision

import (
	"testing"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func TestAnEarlierReleasesRevocationWithNoDateExcusesNothing(t *testing.T) {
	stored := func(r Revocation) Revocation {
		var c Change
		if err := codec.Decode(codec.Encode(Change{RevokeSensor: &r}), &c); err != nil {
			t.Fatal(err)
		}
		return *c.RevokeSensor
	}
	r := Revocation{Sensor: 3, First: 1 << 24}
	if got := stored(r); got.Excuses() || got.Sensor != 3 {
		t.Errorf("it is read as %+v", got)
	}
	for first, want := range map[roster.Period]roster.Period{1<<24 - 1: 1<<24 - 1, 1 << 24: 1<<24 + 1, 1 << 31: 1 << 31} {
		if r.ExcuseFrom(first); stored(r).First != want {
			t.Errorf("one from %d excuses from %d", first, stored(r).First)
		}
	}
}
