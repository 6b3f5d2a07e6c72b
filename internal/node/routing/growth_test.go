package routing

import (
	"testing"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func TestASensorAsksAboutAStrangerAndBelievesOnlyTheAuthority(t *testing.T) {
	r := newRelay(t)
	stranger, steps := roster.SensorID(r.plan.IDs()), []roster.Growth{{Subregions: 300, Sensors: 200, Spares: 2, From: roster.MaxPeriods - 1}}
	r.Follow(authority.Notices(nil), func(next *roster.Plan) { r.plan = next })
	r.Stranger(r.now, 1, stranger)
	r.Stranger(r.now, 1, stranger)
	if len(r.sent) != 1 || KindOf(r.sent[0].Payload) != KindNotice {
		t.Fatalf("want one request, got %v", r.sent)
	}
	hear := func(from keys.Authority) {
		r.Hear(r.now, transceiver.Frame{From: 1, To: transceiver.Broadcast, Payload: append([]byte{noticeLead}, from.Notices(steps).Signed[0]...)})
	}
	if hear(keys.Authority{Secret: keys.Secret{2}}); r.plan.Exists(stranger) {
		t.Fatal("it took a forged notice")
	}
	if hear(authority); !r.plan.Exists(stranger) {
		t.Fatal("it refused a true notice")
	}
	r.Wake(r.now.Add(noticeJitter))
	if passed := r.sent[len(r.sent)-1]; passed.To != transceiver.Broadcast || KindOf(passed.Payload) != KindNotice || len(passed.Payload) > transceiver.MaxPayload {
		t.Errorf("it did not pass the notice on in one frame: %v", passed)
	}
}
