package sensor_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
	"example.com/levee/internal/sensor"
	"example.com/levee/internal/sensor/flash"
	"example.com/levee/internal/sensor/routing"
)

// The outage straddles the period at which reports turn wide.
func TestEveryReadingOfFourteenDaysArrivesThroughReboots(t *testing.T) {
	t.Parallel()
	plan, err := roster.NewPlan(roster.DefaultConfig(start, 4))
	if err != nil {
		t.Fatal(err)
	}
	const id, day = roster.SensorID(5), roster.Period(2880)
	const first, repair = roster.NarrowPeriods - 7*day - 3, roster.NarrowPeriods + 7*day
	authority, b, chip := keys.Authority{}, &bench{}, flash.NewMemory(flash.Size)
	pair := func(node int) *keys.MAC { return authority.Storage(node).Ring().For(id) }
	arrived := map[roster.Period]bool{}
	live := func(from, until roster.Time) {
		s := sensor.New(plan, id, authority.Sensor(plan, id), b, b, chip, uint64(from))
		for b.wake = from; b.wake <= until; {
			now := b.wake
			for s.Wake(now); len(b.sent) > 0; b.sent = b.sent[1:] {
				sent := opened(plan, b.sent[0])
				if s.Sent(now, b.sent[0], true); sent.reports == nil || now < plan.PeriodStart(repair) {
					continue
				}
				for _, r := range sent.reports {
					arrived[r.Period] = true
				}
				stub := routing.Stub{Ref: sent.ref, Tag: sent.Share(pair(0)) ^ sent.Share(pair(1))}
				s.Hear(now, transceiver.Frame{From: transceiver.OfStorage(0), To: transceiver.OfSensor(id), Payload: routing.Receipts{Stubs: []routing.Stub{stub}}.Encode()})
			}
		}
	}
	slot := func(p roster.Period) roster.Time { return plan.TimeOf(roster.Slot{Sensor: id, Period: p}) }
	live(slot(first), slot(first+day))
	live(slot(first+day), slot(first+2*day))                      // at the very time of a reading
	live(slot(first+2*day).Add(-5*time.Minute), slot(repair+day)) // with a clock that has stepped back
	live(slot(repair+day)+1, slot(repair+4*day))
	for p := first; p < repair; p++ {
		if !arrived[p] {
			t.Fatalf("reading %d of %d is lost", p-first, repair-first)
		}
	}
	if left := flash.Open(chip); left.Len() > 0 || left.Dropped() > 0 {
		t.Errorf("it still holds %d, and has dropped %d", left.Len(), left.Dropped())
	}
}
