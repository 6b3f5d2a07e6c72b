package routing

import (
	"testing"
	"time"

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

var tenMore = []roster.Growth{{Subregions: 10, Sensors: 200, From: 1}}

func (r *relay) notices() (requests, told int) {
	for _, f := range r.sent {
		switch {
		case KindOf(f.Payload) != KindNotice:
		case f.To == transceiver.Broadcast:
			told++
		default:
			requests++
		}
	}
	return requests, told
}

func TestARelayThatHasForgottenAGrowthAsksWhenATrainBringsAStranger(t *testing.T) {
	r := newRelay(t)
	r.Follow(authority.Notices(nil), func(next *roster.Plan) { r.plan = next })
	old := r.plan
	var err error
	if r.plan, err = old.Grown(tenMore[0]); err != nil {
		t.Fatal(err)
	}
	r.hear(1, Wagon{Load: []Ticket{r.ticket(0, old.Subregions(), 20, 99, 1)}})
	if requests, _ := r.notices(); requests != 1 {
		t.Errorf("it sent %v", r.sent)
	}
}

func TestTheLastGrowthIsRepeatedUnlessANeighbourHasDoneSo(t *testing.T) {
	notice := transceiver.Frame{From: 1, To: transceiver.Broadcast, Payload: append([]byte{noticeLead}, authority.Notices(tenMore).Signed[0]...)}
	toldInAnHour := func(hearsEvery time.Duration) int {
		r := newRelay(t)
		r.Follow(authority.Notices(nil), func(next *roster.Plan) { r.plan = next })
		for passed := time.Duration(0); passed < time.Hour; passed += time.Second {
			if passed%hearsEvery == 0 {
				r.Hear(r.now.Add(passed), notice)
			}
			r.Wake(r.now.Add(passed))
		}
		_, told := r.notices()
		return told
	}
	if told := toldInAnHour(time.Hour); told < int(time.Hour/repeatEvery) || told > 1+int(2*time.Hour/repeatEvery) {
		t.Errorf("alone, it told the growth %d times", told)
	}
	if told := toldInAnHour(time.Minute); told != 1 {
		t.Errorf("beside a neighbour that repeats it, it told the growth %d times", told)
	}
}
