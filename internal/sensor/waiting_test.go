package sensor_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// An answer makes a stub for a sending, with the key of the node that it was aimed at.
type answer func(sent carried, pair *keys.MAC) routing.Stub

func askToWait(sent carried, pair *keys.MAC) routing.Stub {
	return routing.Stub{Ref: sent.ref, Wait: true, Tag: sent.Members[0].WaitTag(pair)}
}

func takeCustody(sent carried, pair *keys.MAC) routing.Stub {
	return routing.Stub{Ref: sent.ref, Custody: true, Tag: sent.CustodyTag(pair)}
}

func forgeWait(sent carried, _ *keys.MAC) routing.Stub {
	return askToWait(sent, keys.NewMAC(keys.Secret{9}))
}

// firstReading returns when a sensor sends its first reading to each of its three holders, and when it sends wagons.
// Its neighbours measure the other value. Holders answer at once, or not at all.
func firstReading(t *testing.T, value, neighbours roster.Value, answers [3]answer) (sendings [3][]time.Duration, wagons []time.Duration) {
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id = roster.SensorID(5)
	authority, b := keys.Authority{}, &bench{}
	s := sensor.New(plan, id, authority.Sensor(plan, id), b, measuring{b, value}, flash.NewMemory(flash.Size), 1)
	taken := plan.TimeOf(roster.Slot{Sensor: id})
	for s.Wake(start); b.wake < taken.Add(14*time.Second); {
		now := b.wake
		for i, x := range []float64{215, 265} {
			h := report.Header{Slot: roster.Slot{Sensor: id + 2*roster.SensorID(1+i)}, HasReading: true, Value: neighbours}
			beacon := routing.Beacon{Fix: transceiver.Fix{X: x, Y: 30}, HasDigest: true, Digest: report.Digest{Claim: h.Claim(plan)}}
			s.Hear(now, transceiver.Frame{From: transceiver.OfSensor(h.Sensor), To: transceiver.Broadcast, Payload: beacon.Encode(plan)})
		}
		for s.Wake(now); len(b.sent) > 0; b.sent = b.sent[1:] {
			f := b.sent[0]
			if f.To != transceiver.Broadcast {
				s.Sent(now, f, true)
			}
			if routing.KindOf(f.Payload) == routing.KindWagon {
				wagons = append(wagons, now.Sub(taken))
			}
			p, whole := new(routing.Assembler).Add(0, f)
			if !whole {
				continue
			}
			sendings[p.Holder] = append(sendings[p.Holder], now.Sub(taken))
			if reply := answers[p.Holder]; reply != nil {
				stub := reply(unpacked(plan, p), authority.Storage(plan.Holders(0)[p.Holder]).Ring().For(id))
				s.Hear(now, transceiver.Frame{From: f.To, To: f.From, Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
			}
		}
	}
	return sendings, wagons
}

func TestAPrimarysWaitNoteSparesOnlyThePrimary(t *testing.T) {
	for _, value := range []roster.Value{ordinary, alarming} {
		ignored, ignoredWagons := firstReading(t, value, ordinary, [3]answer{})
		if forged, _ := firstReading(t, value, ordinary, [3]answer{forgeWait}); !slices.Equal(forged[0], ignored[0]) {
			t.Errorf("with a forged note, value %v goes to the primary at %v, and with none at %v", value, forged[0], ignored[0])
		}
		noted, wagons := firstReading(t, value, ordinary, [3]answer{askToWait})
		if len(noted[0]) != 1 || len(ignored[0]) < 4 {
			t.Errorf("value %v goes to the primary at %v, and with no note at %v", value, noted[0], ignored[0])
		}
		if len(noted[1]) == 0 || noted[1][0] > ignored[1][0] {
			t.Errorf("value %v goes to the backup at %v, and with no note at %v", value, noted[1], ignored[1])
		}
		if !slices.Equal(wagons, ignoredWagons) || (len(wagons) > 0) != (value == alarming) {
			t.Errorf("value %v takes trains at %v, and with no note at %v", value, wagons, ignoredWagons)
		}
	}
}

func TestHowOftenAnAlarmingReadingGoesToNodesThatGiveNoReceipt(t *testing.T) {
	for name, c := range map[string]struct {
		answers [3]answer
		want    [3]int
	}{
		"all are slow":            {[3]answer{askToWait, askToWait, askToWait}, [3]int{1, 1, 0}},
		"the primary is cut off":  {[3]answer{takeCustody, askToWait, askToWait}, [3]int{1, 1, 0}},
		"only the primary claims": {[3]answer{askToWait, takeCustody, takeCustody}, [3]int{3, 1, 0}},
	} {
		sendings, wagons := firstReading(t, alarming, ordinary, c.answers)
		if got := [3]int{len(sendings[0]), len(sendings[1]), len(sendings[2])}; got != c.want || len(wagons) == 0 {
			t.Errorf("%s: it goes to its holders at %v, and takes trains at %v", name, sendings, wagons)
		}
	}
}

func TestInAFloodANotedReadingGoesToOneBackupAndThenByTrain(t *testing.T) {
	ignored, ignoredWagons := firstReading(t, alarming, alarming, [3]answer{})
	noted, wagons := firstReading(t, alarming, alarming, [3]answer{askToWait})
	if len(noted[0]) != 1 || len(noted[1]) != 1 || len(noted[2]) != 0 || noted[1][0] > ignored[1][0] {
		t.Errorf("it goes to its holders at %v, and with no note at %v", noted, ignored)
	}
	if len(wagons) == 0 || wagons[0] > ignoredWagons[0] {
		t.Errorf("it takes trains at %v, and with no note at %v", wagons, ignoredWagons)
	}
}
