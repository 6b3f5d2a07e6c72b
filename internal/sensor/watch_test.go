package sensor

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/air"
	"example.com/levee/internal/network"
	"example.com/levee/internal/report"
)

func TestWatchNotesFreshAlarmingReadingsAndKeepsRoomForItsOwn(t *testing.T) {
	plan, err := network.NewPlan(network.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	const self, relay = 1, 8
	var w watch
	hand := func(id network.SensorID, v network.Value, age time.Duration, next air.Addr) network.Slot {
		h := report.Header{Slot: network.Slot{Sensor: id, Period: 5}, HasReading: true, Value: v}
		w.handed(plan.TimeOf(h.Slot).Add(age), plan, self, &h, next)
		return h.Slot
	}
	hand(3, 500, 0, relay)
	hand(5, 900, time.Minute, relay)
	noted := hand(7, 900, time.Second, air.OfStorage(0))
	if got := w.take(6); !slices.Equal(got, []report.Note{{Slot: noted, ToPrimary: true}}) {
		t.Errorf("got %+v", got)
	}

	for id := network.SensorID(11); id < 99; id += 2 {
		hand(id, 900, 0, relay)
	}
	own := report.Note{Slot: hand(self, 900, 0, relay), To: relay}
	if got := w.take(6); len(got) != report.MaxNotes || !slices.Contains(got, own) {
		t.Errorf("after a flood: %+v", got)
	}
	if got := w.take(7); len(got) > 0 {
		t.Errorf("noted twice: %+v", got)
	}
}

func TestWatchNotesCouriersFirstSendingsWhileThereIsRoom(t *testing.T) {
	plan, err := network.NewPlan(network.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	const self, relay = 1, 8
	var w watch
	hand := func(h report.Header) { w.handed(plan.TimeOf(h.Slot).Add(10*time.Second), plan, self, &h, relay) }
	slot := network.Slot{Sensor: 3, Period: 5}
	hand(report.Header{Slot: slot})
	hand(report.Header{Slot: slot, Attempt: 1})
	if got := w.take(6); !slices.Equal(got, []report.Note{{Slot: slot, Courier: true, Eighth: 2, To: relay}}) {
		t.Errorf("got %+v", got)
	}

	for id := network.SensorID(10); id < 99; id += 2 {
		hand(report.Header{Slot: network.Slot{Sensor: id, Period: 5}})
	}
	hand(report.Header{Slot: slot, HasReading: true, Value: 900})
	if got := w.take(6); !slices.Contains(got, report.Note{Slot: slot, To: relay}) {
		t.Errorf("couriers crowded out an alarming reading: %+v", got)
	}
}
