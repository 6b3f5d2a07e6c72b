package keys

import (
	"testing"

	"example.com/levee/internal/proto/roster"
)

func TestEveryRelayPassesATrueStampAndHalfOfTheForgeries(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	const origin, messages = 301, 1000
	a := Authority{Secret: Secret{1}}
	own, captured := a.Sensor(plan, origin).Stamper(origin), a.Sensor(plan, 99).Stamper(99)
	survivors := 0
	var relays []Stamper
	for id := range roster.SensorID(stampBits) {
		relays = append(relays, a.Cached().Sensor(plan, id).Stamper(id))
	}
	passed := make([]int, len(relays))
	for n := range messages {
		message := Stamped{byte(n), byte(n >> 8)}
		stamp, forged, caught := own.Stamp(message), captured.Mend(captured.Stamp(message), origin, message), false
		for i := range relays {
			if relays[i].Mend(stamp, origin, message) != stamp {
				t.Fatalf("relay %d drops a true stamp", i)
			}
			if relays[i].Mend(forged, origin, message) == forged {
				passed[i]++
			} else {
				caught = true
			}
		}
		if !caught {
			survivors++
		}
	}
	for i, n := range passed {
		if sameBit := i == 99%stampBits; sameBit && n != messages || !sameBit && (n < 430 || n > 570) {
			t.Errorf("relay %d passed %d of %d forgeries", i, n, messages)
		}
	}
	if survivors > 1 {
		t.Errorf("%d forgeries passed every relay", survivors)
	}
}

func TestASensorWithoutKeysForStampsChecksNothing(t *testing.T) {
	s := Sensor{}.Stamper(1)
	if stamp := s.Stamp(Stamped{}); s.Mend(stamp, 2, Stamped{}) != stamp {
		t.Error("it drops its like's stamps")
	}
}
