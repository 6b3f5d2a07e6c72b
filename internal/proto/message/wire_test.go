package message

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

// Every field gets a value, so one that is added and left out of the short form fails here.
func TestShortFormsKeepEveryField(t *testing.T) {
	for _, m := range []*Message{{Probe: new(Probe)}, {Status: new(Status)}, {Status: &Status{Holdings: []Holding{{Horizon: 7}}}}} {
		body := reflect.ValueOf(m.Probe)
		if m.Probe == nil {
			body = reflect.ValueOf(m.Status)
		}
		for field, value := range body.Elem().Fields() {
			switch {
			case field.Name == "Trouble":
				value.SetUint(uint64(NoBackup))
			case value.CanUint():
				value.SetUint(rand.Uint64() | 1)
			case value.CanInt():
				value.SetInt(-(rand.Int64N(1<<42) | 1) * int64(time.Millisecond))
			case value.Kind() == reflect.Bool:
				value.SetBool(true)
			case field.Name != "Holdings":
				t.Errorf("%s is not covered", field.Name)
			}
		}
		many := new(Message)
		for _, node := range []int{0, 4321} {
			if m.Probe != nil {
				many.Asks = append(many.Asks, Ask{node, *m.Probe})
			} else {
				many.Replies = append(many.Replies, Reply{node, *m.Status})
			}
		}
		for _, m := range []*Message{m, {Relay: &Relay{Node: 4321, Message: m}}, many} {
			if got, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(got, m) {
				t.Errorf("%+v came back as %+v, %v", body, got, err)
			}
		}
	}
}

func TestAMessageOfTwoKindsIsRefused(t *testing.T) {
	one := Encode(&Message{Fetch: &Fetch{}})
	two := Encode(&Message{Horizon: []byte{1}, Fetch: &Fetch{}})
	unsized := slices.Concat([]byte{0xbf}, two[1:], []byte{0xff}) // the same map, of indefinite length
	for i, frame := range [][]byte{one, two, unsized, nil, Encode(&Message{Relay: &Relay{Message: &Message{Relay: &Relay{Message: &Message{}}}}})} {
		if _, err := Decode(frame); (err == nil) != (i == 0) {
			t.Errorf("%x: %v", frame, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range []*Message{{Probe: &Probe{Serial: 1}}, {Status: &Status{Trouble: NoBackup}}, {Fetch: &Fetch{Tips: true}},
		{Asks: make([]Ask, 2)}, {Replies: make([]Reply, 2)}} {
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
	for size, m := range map[int]*Message{9: {Probe: new(Probe)}, 10: {Status: new(Status)}, 11: {Relay: &Relay{Message: &Message{Probe: new(Probe)}}},
		15: {Asks: make([]Ask, 1)}, 16: {Replies: make([]Reply, 1)}} {
		frame := Encode(m)
		if len(frame) != size {
			t.Errorf("%x should have %d bytes", frame, size)
		}
		for n := range frame {
			if _, err := Decode(frame[:n]); err == nil {
				t.Errorf("%x is read", frame[:n])
			}
		}
	}
}

func TestOtherMessagesComeBackAsTheyWere(t *testing.T) {
	for _, m := range []*Message{{}, {Leave: new(signedlog.Incarnation)}, {Stored: &Stored{Peer: 3, Shares: []keys.Tag{1, 1 << 63}}}} {
		if got, err := Decode(Encode(m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v, %v", m, got, err)
		}
	}
}

func TestEachNeighboursMessagesShareOneLane(t *testing.T) {
	readings, records := signedlog.Log{Subregion: 4}, signedlog.Log{Subregion: 4, Office: true}
	for i, tc := range []struct {
		m     Message
		class Class
		lane  int
	}{
		{Message{Probe: new(Probe)}, Life, 0},
		{Message{Status: new(Status)}, Life, 0},
		{Message{Push: &signedlog.Batch{Contents: signedlog.Contents{Log: readings}}}, Fresh, 4},
		{Message{Stored: &Stored{Log: signedlog.Log{Subregion: 3}, Peer: 4}}, Fresh, 4},
		{Message{Receipts: &Receipts{Peer: 4}}, Fresh, 4},
		{Message{Push: &signedlog.Batch{Contents: signedlog.Contents{Log: records}}}, Records, 4},
		{Message{Inquiry: new(Inquiry)}, Records, 0},
		{Message{Batches: &Batches{Fetch: Fetch{Log: readings}}}, Backlog, 4},
	} {
		if class, lane := tc.m.Class(); class != tc.class || lane != tc.lane {
			t.Errorf("case %d: class %d, lane %d", i, class, lane)
		}
	}
}

func TestSharesKeepEveryField(t *testing.T) {
	head := signedlog.Head{Incarnation: 1<<63 + 5, Seq: 1<<63 + 7, Hash: signedlog.Hash{1, 31: 2}}
	for _, s := range []*Stored{
		{Log: signedlog.Log{Subregion: 4321}, Head: head, Shares: []keys.Tag{1<<63 + 9, 0}, Peer: 4322},
		{Log: signedlog.Log{Subregion: 3, Office: true}, Head: head},
	} {
		frame := Encode(&Message{Stored: s})
		if got, err := Decode(frame); err != nil || !reflect.DeepEqual(got.Stored, s) {
			t.Errorf("%+v came back as %+v, %v", s, got, err)
		}
		if _, err := Decode(frame[:len(frame)-1]); err == nil {
			t.Errorf("%+v was taken without its last byte", s)
		}
	}
	if fields := reflect.TypeFor[Stored]().NumField() + reflect.TypeFor[signedlog.Log]().NumField() + reflect.TypeFor[signedlog.Head]().NumField(); fields != 11 {
		t.Error("a field has been added, and its short form must have it")
	}
}

// Each batch here has a broken signature, under the mark of a key. So it is genuine only where the sender's word is taken.
func TestOnlyAControlProcessCanVouchForABatch(t *testing.T) {
	authority := keys.Authority{Secret: keys.Secret{1}}
	public, later := authority.Public(roster.Span{Last: 1}), authority.Storage(7).Signer
	arrives := func(from Role, key ed25519.PrivateKey, relayed bool) *signedlog.Batch {
		m := &Message{Push: signedlog.Sign(key, signedlog.Contents{})}
		if m.Push.Signed[len(m.Push.Signed)-1]++; relayed {
			m = &Message{Relay: &Relay{Message: m}}
		}
		got, err := DecodeFrom(from, Encode(m))
		if err != nil {
			t.Fatal(err)
		}
		return got.SignedBatches()[0]
	}
	own := authority.Storage(0).Signer
	for _, relayed := range []bool{false, true} {
		if !arrives(Control, own, relayed).Genuine(public) {
			t.Error("a batch is checked again after a control process")
		}
		if arrives(Storage, own, relayed).Genuine(public) {
			t.Error("a storage node's word is taken")
		}
		if arrives(Control, authority.Storage(1).Signer, relayed).Genuine(public) || arrives(Control, later, relayed).Genuine(public) {
			t.Error("a key that is not known as the writer's passes")
		}
	}
	public.Later = func(int) []ed25519.PublicKey { return []ed25519.PublicKey{later.Public().(ed25519.PublicKey)} }
	if !arrives(Control, own, false).Superseded(public) || arrives(Control, later, false).Superseded(public) {
		t.Error("the word does not tell a replaced key from the present one")
	}
}
