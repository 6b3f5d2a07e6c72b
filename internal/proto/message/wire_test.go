package message

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/signedlog"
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

func TestShortFormsAreShortAndRefusedIfCutOff(t *testing.T) {
	for size, m := range map[int]*Message{8: {Probe: new(Probe)}, 7: {Status: new(Status)}} {
		frame := Encode(m)
		if _, isProbe := DecodeProbe(append(frame, 0)); len(frame) != size || isProbe != (m.Probe != nil) {
			t.Errorf("%x is taken for a probe: %v", frame, isProbe)
		}
		for n := range frame {
			_, isProbe := DecodeProbe(frame[:n])
			if _, err := Decode(frame[:n]); err == nil || isProbe {
				t.Errorf("%x is read", frame[:n])
			}
		}
	}
}

func TestOtherMessagesComeBackAsTheyWere(t *testing.T) {
	for _, m := range []*Message{{}, {Ping: 7}} {
		if got, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
	}
}

func TestWhichMessagesAreUrgent(t *testing.T) {
	push := new(signedlog.Batch)
	for i, tc := range []struct {
		m                    Message
		toControl, toStorage bool
	}{
		{Message{Probe: new(Probe)}, true, true}, {Message{Status: new(Status)}, true, true}, {Message{Ping: 1}, true, true}, {Message{Pong: 1}, true, true},
		{Message{Push: push}, true, false}, {Message{Fetch: new(Fetch)}, false, false},
	} {
		if tc.m.Urgent(Addr{Role: Control}) != tc.toControl || tc.m.Urgent(Addr{Role: Storage}) != tc.toStorage {
			t.Errorf("case %d: want %+v", i, tc)
		}
	}
}

func TestASetOfNeighboursHasOnlyThoseAdded(t *testing.T) {
	if n := Neighbours(0).With(-2); !n.Has(-2) || n.Has(2) {
		t.Errorf("the set is %b", n)
	}
}
