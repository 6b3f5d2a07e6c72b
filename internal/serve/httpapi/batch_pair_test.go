package httpapi

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestTwoShardsAgreeOnAWatermarkInOneRequest(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	ask := func(control, first, last int) *api.Answer {
		return must(w.client(control).Query(t.Context(), standing(first, last).Query))
	}
	w.eventually("the watermark has moved up", func() bool { a := ask(1, 2, 5); return a.To.UTC().Sub(a.Watermark.UTC()) < w.plan.Lag/2 })
	w.dead[5].Store(true)
	died := w.now().Stamp()
	w.eventually("the other shard's has moved on", func() bool { return ask(1, 2, 2).Watermark > died+1000 })
	for _, control := range []int{1, 2} {
		a, expected := ask(control, 2, 5), 0
		for _, id := range w.plan.Members(2)[:w.plan.Sensors[2]] {
			for period := range w.plan.LastDue(id, w.now()) + 1 {
				if at := w.plan.TimeOf(roster.Slot{Sensor: id, Period: period}).Stamp(); w.plan.Kind(id) == roster.Pressure && a.From < at && at <= a.Watermark {
					expected++
				}
			}
		}
		if a.Watermark > max(died, a.To-api.Time(w.plan.Lag.Milliseconds())) || a.Subregions[0].Expected != expected || a.Subregions[0].Label != api.Complete {
			t.Errorf("storage 5 died at %v. At control %d the watermark is %v, with %d slots due in %+v", died, control, a.Watermark, expected, a.Subregions[0])
		}
		if got := w.count(endpoint{control, shardPrefix + shardWatermarks.name}); got != 0 {
			t.Errorf("control %d was asked for %d watermarks", control, got)
		}
	}
}
