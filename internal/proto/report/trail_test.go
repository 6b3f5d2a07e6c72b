package report

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
)

func TestTrail(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 4))
	if err != nil {
		t.Fatal(err)
	}
	own := keys.NewMAC(keys.Secret{})
	r := Report{Header: Header{Slot: roster.Slot{Sensor: 300, Period: 40}, Subregion: 1, HasReading: true}}
	bare := len(r.Encode(plan, own))
	r.Trail = Trail{Failed: []roster.SensorID{299}, Notes: []Note{
		{Slot: roster.Slot{Sensor: 300, Period: 39}, To: 0},
		{Slot: roster.Slot{Sensor: 101, Period: 25}, Eighth: 7, Courier: true, ToPrimary: true},
		{Slot: roster.Slot{Sensor: 555, Period: 40}, Attempt: 1, To: 599},
	}}
	encoded := r.Encode(plan, own)
	if got, err := Parse(plan, encoded); err != nil || !reflect.DeepEqual(got.Trail, r.Trail) {
		t.Errorf("parsed %+v, %v; want %+v", got, err, r.Trail)
	}
	if cost := len(encoded) - bare; cost > 2+5*len(r.Trail.Notes) {
		t.Errorf("the trail costs %d bytes; a note should take at most 5", cost)
	}
	for _, trail := range []Trail{{Shedding: true}, {Shedding: true, Failed: slices.Repeat(r.Trail.Failed, MaxFailed), Notes: r.Trail.Notes}} {
		shedding := Report{Header: r.Header, Trail: trail}
		if got, err := Parse(plan, shedding.Encode(plan, own)); err != nil || !reflect.DeepEqual(got.Trail, trail) {
			t.Errorf("parsed %+v, %v; want %+v", got, err, trail)
		}
	}
	for _, n := range []Note{{Slot: roster.Slot{Period: 24}}, {Slot: roster.Slot{Period: 41}}, {Slot: r.Slot, Attempt: MaxNotedAttempts}} {
		if n.Fits(r.Period) {
			t.Errorf("%+v fits, and would be read back as another sending", n)
		}
	}
	r.Trail.Notes = slices.Repeat(r.Trail.Notes[:1], MaxNotes+1)
	if _, err := Parse(plan, r.Encode(plan, own)); !errors.Is(err, ErrMalformed) {
		t.Errorf("too many notes: got %v", err)
	}
}
