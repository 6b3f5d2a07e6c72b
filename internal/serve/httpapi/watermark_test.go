package httpapi

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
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
	a := must(w.client(0).Query(t.Context(), standing(3, 5).Query)) // a shard that is asked alone makes no offer
	for _, g := range a.Gaps {
		if g.To > w.now().Add(-w.plan.Lag).Stamp() {
			t.Errorf("at %v the answer has %+v", w.now().Stamp(), g)
		}
	}
	if a.Label == api.Unavailable || a.Watermark < a.To-api.Time(w.plan.Lag.Milliseconds()) {
		t.Errorf("the answer is %s up to %v, with the watermark %v", a.Label, a.To, a.Watermark)
	}
}

func TestNoProofOrSeriesHasAGapThatIsNewerThanLag(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 2)
	q := standing(5, 5).Query
	w.strayed.Store(true)
	taken := w.plan.TimeOf(roster.Slot{Sensor: strayingSensor, Period: w.plan.LastDue(strayingSensor, w.now()) + 1})
	w.hurry.Store(int64(20 * time.Millisecond))
	w.eventually("the sensor has reported next door", func() bool { return w.now() > taken })
	w.hurry.Store(0)
	w.eventually("one replica has accounted for that", func() bool { return must(w.client(2).Query(t.Context(), q)).Watermark > taken.Stamp() })
	overdue := func() api.Time { return w.now().Add(-w.plan.Lag).Stamp() }

	w.diverted.Store(&endpoint{2, shardPrefix + shardProof.name})
	var proven api.Answer
	if err := json.Unmarshal(must(w.client(0).Proof(t.Context(), q)).Body, &proven); err != nil || proven.Label == api.Unavailable {
		t.Fatal(err, proven.Label)
	}
	for _, g := range proven.Gaps {
		if g.To > overdue() {
			t.Errorf("at %v the proof has %+v", w.now().Stamp(), g)
		}
	}
	w.diverted.Store(&endpoint{2, shardPrefix + join.TrendsKind})
	for _, step := range must(w.client(0).Series(t.Context(), api.SeriesQuery{Query: q})).Subregions[0].Steps {
		if step.Missing > 0 && taken.Stamp() > overdue() {
			t.Errorf("at %v the series has %+v", w.now().Stamp(), step)
		}
	}
}

func TestASeriesRefusesALimitBeyondAllValues(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 2)
	for _, q := range []api.Query{{Above: new(-4000.0)}, {Below: new(4000.0)}} {
		q.Kind, q.Last = "pressure", time.Minute
		if _, err := w.client(0).Series(t.Context(), api.SeriesQuery{Query: q}); err == nil || !strings.Contains(err.Error(), "3276.7") {
			t.Errorf("%v gives %v", q.Values(), err)
		}
	}
}

func TestASeriesOfAnotherShardEndsLaterThanLagAgo(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 2)
	w.eventually("the series' watermark moves up as a query's does", func() bool {
		series := must(w.client(0).Series(t.Context(), api.SeriesQuery{Query: standing(5, 5).Query}))
		return series.Label == api.Complete && series.Watermark > w.now().Add(-w.plan.Lag).Stamp()
	})
}

func TestTwoShardsAgreeOnAWatermark(t *testing.T) {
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
	}
}
