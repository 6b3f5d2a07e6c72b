package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

// runFor is for a world that does not keep running yet.
func (w *world) runFor(d time.Duration) {
	for range d / (100 * time.Millisecond) {
		w.step(100 * time.Millisecond)
	}
}

// restart is for such a world too.
func (w *world) restart(control int) {
	o := w.servers[control].Options
	o.Node = w.openControl(control, 1)
	w.controls[control], w.servers[control] = o.Node, must(New(o))
	for _, peer := range w.plan.PeersOf(control) {
		w.controls[peer].Disconnected(w.now(), message.ControlAddr(control))
		w.controls[peer].Connected(w.now(), message.ControlAddr(control))
		o.Node.Connected(w.clockOf(control), message.ControlAddr(peer))
	}
}

// carryOut has the latest readings of a subregion's pressure sensors, all 170 kPa, come out at storage 0.
func (w *world) carryOut(s int) {
	var load []report.Carried
	for _, id := range w.plan.Members(s)[:w.plan.Sensors[s]] {
		if w.plan.Kind(id) == roster.Pressure {
			r := report.Report{Header: report.Header{Slot: roster.Slot{Sensor: id, Period: w.plan.LastDue(id, w.now())}, Subregion: s, HasReading: true, Value: 1700}}
			load = append(load, r.Claim(w.plan).Digest(w.ring.For(id)).Carried(w.plan))
		}
	}
	w.controls[0].Receive(w.clockOf(0), message.StorageAddr(0), &message.Message{Carried: load})
}

func TestAFloodIsShownThoughItsShardCannotTellTheTime(t *testing.T) {
	t.Parallel()
	const flooded = 6
	for name, c := range map[string]struct {
		// Without a skew, its replicas restart.
		skew time.Duration
		// entries are the processes that can set a window.
		entries []int
	}{
		"it restarts":           {0, []int{0, 2}},
		"its clocks jump ahead": {time.Hour, []int{0}},
		"its clocks jump back":  {-time.Minute, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 0)
			w.runFor(settled)
			for s := range subregions {
				w.dead[s].Store(w.plan.Reaches(2, s))
			}
			w.runFor(time.Minute)
			for _, control := range w.plan.ReplicasOf(1) {
				if w.skew[control].Store(int64(c.skew)); c.skew == 0 {
					w.restart(control)
					w.runFor(20 * time.Second)
				}
			}
			for range 4 {
				w.runFor(w.plan.Period)
				w.carryOut(flooded)
			}
			w.runFor(5 * time.Second)
			w.keepRunning()
			if verdict, _ := w.controls[2].Clock(w.clockOf(2)); verdict == clock.InStep {
				t.Fatal("the shard's clock has been checked")
			}
			var danger api.Alarm
			for control := range w.controls {
				list := must(w.client(control).Alarms(t.Context()))
				i := slices.IndexFunc(list.Alarms, func(a api.Alarm) bool { return a.Kind == api.Danger })
				if i < 0 {
					t.Fatalf("control %d lists no danger, and cannot reach %v", control, list.Unreachable)
				}
				danger = list.Alarms[i]
			}
			q := api.Query{Kind: "pressure", Above: new(100.0), Subregions: []int{flooded}, Last: 2 * time.Minute}
			for _, control := range c.entries {
				if a := must(w.client(control).Query(t.Context(), q)); a.Label != api.Unavailable || a.Subregions[0].WitnessedOnly == 0 {
					t.Errorf("the answer of control %d: %+v", control, a.Subregions)
				}
				trend := must(w.client(control).Series(t.Context(), api.SeriesQuery{Query: q})).Subregions[0]
				if trend.Label != api.Unavailable || !slices.ContainsFunc(trend.Steps, func(s api.Step) bool { return s.OverByBand > 0 }) {
					t.Errorf("the series of control %d: %+v", control, trend)
				}
			}
			if _, page := w.request("GET", "/v1/report", viewerToken, ""); !strings.Contains(page, danger.ID) {
				t.Errorf("the report lacks %s", danger.ID)
			}
			if resp, body := w.request("POST", "/v1/alarms/"+danger.ID+"/ack", operatorToken, `{"by": "dana"}`); resp.StatusCode != http.StatusOK {
				t.Fatalf("the acknowledgement: %s %s", resp.Status, body)
			}
			if list := must(w.client(0).Alarms(t.Context())); !slices.ContainsFunc(list.Alarms, func(a api.Alarm) bool { return a.ID == danger.ID && a.Acknowledged != nil }) {
				t.Errorf("it is not acknowledged: %+v", list.Alarms)
			}
			if _, log := w.request("GET", "/v1/actions", viewerToken, ""); !strings.Contains(log, danger.ID) {
				t.Errorf("the log lacks the acknowledgement: %s", log)
			}
		})
	}
}

func TestAReplicaWithAWrongClockIsTheLastResort(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	w.skew[3].Store(int64(time.Hour))
	for _, s := range []int{5, 6, 7} {
		w.dead[s].Store(true)
	}
	w.runFor(time.Minute)
	w.keepRunning()
	for _, control := range []int{0, 1} { // each asks another replica first
		if a := must(w.client(control).Query(t.Context(), alarming(4, 7))); strings.Contains(a.Subregions[0].Reason, "clock") {
			t.Errorf("through control %d: %+v", control, a.Subregions)
		}
	}
}

// It reaches the other shard by HTTP alone, so nothing has told it the time.
func TestAProcessThatStartsCutOffGetsOtherShardsPartsOnlyByARightClock(t *testing.T) {
	t.Parallel()
	for skew, want := range map[time.Duration]api.Label{0: api.Complete, -5 * time.Second: api.Unavailable, 5 * time.Second: api.Unavailable} {
		w := newWorld(t, 0)
		w.runFor(settled)
		w.cut[2].Store(true)
		w.skew[2].Store(int64(skew))
		w.restart(2)
		w.runFor(20 * time.Second)
		w.keepRunning()
		q := api.Query{Kind: "pressure", Subregions: []int{0}, Last: time.Minute}
		a, series := must(w.client(2).Query(t.Context(), q)), must(w.client(2).Series(t.Context(), api.SeriesQuery{Query: q}))
		_, proven := w.requestAt(2, "GET", "/v1/proof?"+q.Values().Encode(), viewerToken, "")
		if a.Label != want || series.Label != want || strings.Contains(proven, `"label":"complete"`) != (want == api.Complete) {
			t.Errorf("%v ahead: the answer is %s, the series %s, and the proof %.200s", skew, a.Label, series.Label, proven)
		}
	}
}
