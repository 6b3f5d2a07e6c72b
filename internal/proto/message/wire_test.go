package message

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/internal/proto/codec"
)

// Every field gets a value, so one that is added and left out of the short form fails here.
func TestShortFormsKeepEveryField(t *testing.T) {
	for _, m := range []*Message{{Probe: new(Probe)}, {Probe: &Probe{Read: []BatchID{{1}, {2}}, Relay: 0b1010}}, {Status: new(Status)}, {Status: &Status{Holdings: []Holding{{Horizon: 7}}}}} {
		body := reflect.ValueOf(m.Probe)
		if m.Probe == nil {
			body = reflect.ValueOf(m.Status)
		}
		for field, value := range body.Elem().Fields() {
			switch {
			case value.CanUint():
				value.SetUint(rand.Uint64() | 1)
			case value.CanInt():
				value.SetInt(-rand.Int64() | 1)
			case field.IsExported() && field.Name != "Holdings" && field.Name != "Read":
				t.Errorf("%s is not covered", field.Name)
			}
		}
		if got, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v, %v", body, got, err)
		}
	}
}

func TestAMessageOfTwoKindsIsRefused(t *testing.T) {
	ping := Encode(&Message{Ping: 1})
	two := Encode(&Message{Ping: 1, Fetch: &Fetch{}})
	unsized := slices.Concat([]byte{0xbf}, two[1:], []byte{0xff}) // the same map, of indefinite length
	for i, frame := range [][]byte{ping, two, unsized, nil} {
		if _, err := Decode(frame); (err == nil) != (i == 0) {
			t.Errorf("%x: %v", frame, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range []*Message{{Probe: &Probe{Round: 1}}, {Status: &Status{Trouble: NoBackup}}, {Fetch: &Fetch{Tips: true}}} {
		f.Add(Encode(m))
		f.Add(codec.Encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := Decode(frame); err == nil {
			if again, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(again.Probe, m.Probe) {
				t.Errorf("%x does not survive a round trip: %v", frame, err)
			}
		}
	})
}
