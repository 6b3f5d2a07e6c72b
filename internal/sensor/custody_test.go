package sensor

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

func TestWatchNotesFreshAlarmingReadingsAndKeepsRoomForItsOwn(t *testing.T) {
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	const self, relay = 1, 8
	var w custodyNotes
	hand := func(id roster.SensorID, v roster.Value, age time.Duration, next transceiver.Addr) roster.Slot {
		h := report.Header{Slot: roster.Slot{Sensor: id, Period: 5}, HasReading: true, Value: v}
		w.handed(plan.TimeOf(h.Slot).Add(age), plan, self, &h, next)
		return h.Slot
	}
	hand(3, 500, 0, relay)
	hand(5, 900, time.Minute, relay)
	noted := hand(7, 900, time.Second, transceiver.OfStorage(0))
	if got := w.take(6); !slices.Equal(got, []report.Note{{Slot: noted, ToPrimary: true}}) {
		t.Errorf("got %+v", got)
	}

	for id := roster.SensorID(11); id < 99; id += 2 {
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
	plan, err := roster.NewPlan(roster.DefaultConfig(0, 2))
	if err != nil {
		t.Fatal(err)
	}
	const self, relay = 1, 8
	var w custodyNotes
	hand := func(h report.Header) { w.handed(plan.TimeOf(h.Slot).Add(10*time.Second), plan, self, &h, relay) }
	slot := roster.Slot{Sensor: 3, Period: 5}
	hand(report.Header{Slot: slot})
	hand(report.Header{Slot: slot, Attempt: 1})
	if got := w.take(6); !slices.Equal(got, []report.Note{{Slot: slot, Courier: true, Eighth: 2, To: relay}}) {
		t.Errorf("got %+v", got)
	}

	for id := roster.SensorID(10); id < 99; id += 2 {
		hand(report.Header{Slot: roster.Slot{Sensor: id, Period: 5}})
	}
	hand(report.Header{Slot: slot, HasReading: true, Value: 900})
	if got := w.take(6); !slices.Contains(got, report.Note{Slot: slot, To: relay}) {
		t.Errorf("couriers crowded out an alarming reading: %+v", got)
	}
}
