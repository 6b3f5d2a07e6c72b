package httpapi

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// No gap tells the reader that these are to come.
func TestARetiredSensorsLateReadingIsSentAfterEachBreak(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	must(w.client(3).ActOnSensor(t.Context(), deadSensor, api.VerbRetire, api.Note{}))
	excused := w.plan.LastDue(deadSensor, w.now()) + 2
	w.hurry.Store(int64(50 * time.Millisecond))
	for w.now() < w.plan.PeriodStart(excused+2).Add(time.Minute) {
		time.Sleep(10 * time.Millisecond)
	}
	w.hurry.Store(0)
	w.eventually("its part is available", func() bool {
		a, err := w.client(0).Query(t.Context(), q.Query)
		return err == nil && a.Subregions[deadSensor/40].Label != api.Unavailable
	})
	id := must(w.resume(0, q, "")).label.ID
	for i, value := range []roster.Value{980, 990} {
		w.deliver(roster.Slot{Sensor: deadSensor, Period: excused + roster.Period(1-i)}, value)
		r := must(w.resume(i, q, id))
		if id = r.label.ID; !has(r.late.Readings, deadSensor, value.Float()) || r.missed != nil {
			t.Errorf("break %d brought %+v, and missed %+v", i, r.late.Readings, r.missed)
		}
	}
}

func TestSubregionsThatAnIDDoesNotKnowAreSentFromTheirStart(t *testing.T) {
	t.Parallel()
	w, q := newWorld(t, settled), shortWindow()
	id := w.idAt(q, settled)
	id.End = 6
	r := must(w.resume(0, q, id.String()))
	added := alarming(6, 7)
	added.From, added.To = start.Stamp()-1, start.Add(settled-q.Last).Stamp()
	want := w.produced(added)
	if len(want) == 0 || slices.ContainsFunc(want, func(row api.Reading) bool { return !slices.Contains(r.late.Readings, row) }) {
		t.Errorf("of %d readings it was sent %+v", len(want), r.late.Readings)
	}
}
