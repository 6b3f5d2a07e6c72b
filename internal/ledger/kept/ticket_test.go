package kept

import (
	"crypto/ed25519"
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/codec"
)

var authority = signer.Key.Public().(ed25519.PublicKey)

func TestATicketIsKeptAsItWasServedByAnyProcessAtAnyTime(t *testing.T) {
	const hour = 3_600_000
	for subregions, state := range map[int]api.KeptState{0: api.KeptWhole, 16: api.KeptWhole, 100: api.KeptCut} {
		keepable := signer.Ticket(1, "kind=pressure", noon, flood(subregions))
		served, err := OpenTicket(keepable.Ticket, authority, 1)
		if err != nil || len(keepable.Ticket) > MaxTicket {
			t.Fatalf("%d bytes: %v", len(keepable.Ticket), err)
		}
		r := Signer{Key: signer.Key, Control: 1}.Served(orderAt(noon+hour).Action, served)
		a, err := r.Answer()
		k := r.Open().Kept
		if err != nil || r.Check(authority) != nil || k.State != state || k.Taken != noon || *k.Control != 0 || !reflect.DeepEqual(k.LeftOut, keepable.LeftOut) {
			t.Errorf("%d subregions: %#v, %v", subregions, k, err)
		}
		if state == api.KeptWhole && !reflect.DeepEqual(a, flood(subregions)) {
			t.Errorf("%d subregions: another answer is kept", subregions)
		}
	}
}

func TestOnlyATicketThatTheNetworkIssuedOpens(t *testing.T) {
	text := base64.RawURLEncoding.EncodeToString
	calm := flood(0)
	ticket := signer.Ticket(1, "kind=pressure", noon, calm).Ticket
	bad := []string{
		"",
		signer.Ticket(2, "kind=pressure", noon, calm).Ticket,
		Signer{Key: ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))}.Ticket(1, "kind=pressure", noon, calm).Ticket,
		text(codec.Encode(signer.Answer(orderAt(noon), noon, calm))),
	}
	raw, _ := base64.RawURLEncoding.DecodeString(ticket)
	for i := range raw {
		changed := slices.Clone(raw)
		changed[i] ^= 1
		bad = append(bad, text(changed), text(raw[:i]))
	}
	for i, ticket := range bad {
		if _, err := OpenTicket(ticket, authority, 1); err == nil {
			t.Errorf("bad ticket %d opens", i)
		}
	}
}

func BenchmarkTicket(b *testing.B) {
	for name, a := range map[string]*api.Answer{"1": flood(1), "15": flood(15), "200": flood(200)} {
		b.Run(name, func(b *testing.B) {
			var k api.Keepable
			for b.Loop() {
				k = signer.Ticket(1, "kind=pressure", noon, a)
			}
			b.ReportMetric(float64(len(k.Ticket)), "B")
		})
	}
}
