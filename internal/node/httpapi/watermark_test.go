package httpapi

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestNoGapIsNewerThanLagIfAnotherReplicaOfferedTheWatermark(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 2)
	ask := func(control int) *api.Answer { return must(w.client(control).Query(t.Context(), standing(5, 5).Query)) }
	w.strayed.Store(true)
	taken := w.plan.TimeOf(roster.Slot{Sensor: strayingSensor, Period: w.plan.LastDue(strayingSensor, w.now()) + 1})
	w.hurry.Store(int64(20 * time.Millisecond))
	w.eventually("the sensor has reported next door", func() bool { return w.now() > taken })
	w.hurry.Store(0)
	w.eventually("one replica has accounted for that", func() bool { return ask(2).Watermark > taken.Stamp() })
	w.diverted.Store(new(answersAt(2)))
	a := ask(0)
	for _, g := range a.Gaps {
		if g.To > w.now().Add(-w.plan.Lag).Stamp() {
			t.Errorf("at %v the answer has %+v", w.now().Stamp(), g)
		}
	}
	if a.Label == api.Unavailable || a.Watermark < a.To-api.Time(w.plan.Lag.Milliseconds()) {
		t.Errorf("the answer is %s up to %v, with the watermark %v", a.Label, a.To, a.Watermark)
	}
}
