package httpapi

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// cheatAlarm is about storage 3, in a world of one or two shards. It opens 30 s after the start.
const cheatAlarm = "misbehaviour-0-1799056830"

func TestAnAcknowledgementThroughOneControlReachesAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	note := api.Note{By: "ana", Comment: "=patrol sent <b>"}
	done := must(w.client(3).ActOnAlarm(t.Context(), cheatAlarm, "ack", note))
	if done.By != note.By || done.Comment != note.Comment || done.Subject != cheatAlarm {
		t.Errorf("got %+v", done)
	}
	for i := range w.controls {
		c := w.client(i)
		w.eventually("every control shows it", func() bool {
			return slices.ContainsFunc(must(c.Alarms(t.Context())).Alarms, func(a api.Alarm) bool {
				return a.ID == cheatAlarm && slices.Equal(a.Proven, []string{"storage 3"}) && a.Acknowledged != nil && *a.Acknowledged == *done
			})
		})
		if log := must(c.Actions(t.Context())).Actions; !slices.Equal(log, []api.Action{*done}) {
			t.Errorf("control %d has the log %+v", i, log)
		}
	}
}

func TestRetiringASilentSensorLeavesThePast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	c := w.client(0)
	if silent := must(c.Sensors(t.Context(), nil, "silent")).Sensors; len(silent) != 1 || silent[0].Sensor != deadSensor {
		t.Fatalf("silent: %+v", silent)
	}
	must(c.ActOnSensor(t.Context(), deadSensor, "retire", api.Note{}))
	if a := must(c.Query(t.Context(), alarming(6, 6))); a.Label != api.GapsExplained {
		t.Errorf("after retiring: %+v", a.Subregions)
	}
	if retired := must(c.Sensors(t.Context(), nil, "retired")).Sensors; len(retired) != 1 || retired[0].Sensor != deadSensor {
		t.Errorf("retired: %+v", retired)
	}
	must(c.ActOnSensor(t.Context(), deadSensor, "enroll", api.Note{}))
	if retired := must(c.Sensors(t.Context(), api.Span(6, 6), "retired")).Sensors; len(retired) != 0 {
		t.Errorf("after enrolling: %+v", retired)
	}
}

func TestEvidenceOfAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	at := w.plan.TimeOf(roster.Slot{Sensor: lostSensor, Period: 2}).Stamp()
	if e := must(w.client(2).Evidence(t.Context(), lostSensor, 1, at)); e.Time != at || len(e.Replies) < 2 || !e.Replies[0].Challenge {
		t.Errorf("got %+v", e)
	}
}

func TestEvidenceIsFoundInAnotherShardThanTheSensorsHome(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	const home = 4
	walker := w.plan.Members(home)[1]
	slot := roster.Slot{Sensor: walker, Period: 3}
	r := report.Report{Header: report.Header{Slot: slot, Subregion: 3, X: 128, HasReading: true, Value: 850}}
	r.Earlier, r.HasReading, r.Value = []report.Claim{r.Claim(w.plan)}, false, 0
	if w.plan.ShardOf(home) == w.plan.ShardOf(r.Subregion) {
		t.Fatal("the sensor has crossed no border")
	}
	w.later(func() { w.storage[3].Hear(w.now(), r.Encode(w.plan, w.ring.For(walker))) })
	w.eventually("its evidence is given", func() bool {
		_, body := w.request("GET", fmt.Sprintf("/v1/evidence?sensor=%d&time=%v", walker, w.plan.TimeOf(slot)), viewerToken, "")
		var e api.Evidence
		return json.Unmarshal([]byte(body), &e) == nil && e.Subregion == 3 && e.Band != nil
	})
}
