package httpapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
)

// For all that it knows, the process has been suspended since it was last in step.
func TestAChangeIsRefusedUntilAnotherServerVouchesForItsDate(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	add := func() (int, string) {
		resp, body := w.request("POST", "/v1/tokens/add", operatorToken, `{"name": "dana", "role": "viewer"}`)
		return resp.StatusCode, body
	}
	w.cut[0].Store(true)
	if status, body := add(); status != http.StatusServiceUnavailable || !strings.Contains(body, "nothing was done") || len(w.controls[0].Actions()) > 0 {
		t.Fatalf("%d %s, and the log has %v", status, body, w.controls[0].Actions())
	}
	w.cut[0].Store(false)
	w.eventually("it takes the change", func() bool {
		status, _ := add()
		return status == http.StatusOK
	})
}

func TestAnotherShardRefusesAWindowFromAClockThatHasStoppedOrCreptAhead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	q := must(w.servers[0].resolve(alarming(7, 7)))
	for behind, refused := range map[time.Duration]bool{0: false, time.Minute: true, -2 * time.Second: false, -time.Minute: true} {
		part := w.servers[0].joiner(&call{}, 0).PartOf(q, q.Subregions)
		part.Sent = part.Sent.Add(-behind)
		if err := w.servers[2].checkOwned(&part); (err != nil) != refused {
			t.Errorf("%v behind: %v", behind, err)
		}
	}
}

// Every control clock jumps, so none has a claim to be right.
func TestAnAlarmIsAcknowledgedWhileStorageIsOutAndTheClocksAreFarApart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	run := func(d time.Duration) {
		for range d / (100 * time.Millisecond) {
			w.step(100 * time.Millisecond)
		}
	}
	run(settled)
	for s := range subregions {
		w.dead[s].Store(true)
	}
	run(time.Minute)
	w.skew[0].Store(int64(40 * 24 * time.Hour))
	for i := 1; i < len(w.skew); i++ {
		w.skew[i].Store(int64(i) * int64(5*time.Second))
	}
	run(20 * time.Second)
	w.keepRunning()
	episodes := w.controls[0].Episodes()
	i := slices.IndexFunc(episodes, func(e alarm.Episode) bool { return e.Open() && e.Kind == alarm.Isolation })
	if i < 0 {
		t.Fatalf("the outage has no alarm: %+v", episodes)
	}
	id := alarm.Members(episodes, episodes[i].ID()).Alarm().ID
	for _, path := range []string{"/v1/alarms/" + id + "/ack", "/v1/notes"} {
		var a api.Action
		resp, body := w.request("POST", path, operatorToken, `{"by": "dana", "comment": "seen"}`)
		if resp.StatusCode != http.StatusOK || json.Unmarshal([]byte(body), &a) != nil || a.At > w.clockOf(1).Add(time.Second).Stamp() {
			t.Errorf("%s: %s %s", path, resp.Status, body)
		}
	}
	if resp, body := w.request("POST", "/v1/alarms/"+id+"/clear", operatorToken, `{"by": "dana"}`); resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a clear: %s %s", resp.Status, body)
	}
}

func TestADateThatOnlyReplicasWithOneWrongSourceVouchForIsMarked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.runFor(settled)
	stop := w.keepRunning()
	if a := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "before"}})); a.DateUnconfirmed {
		t.Errorf("with sound clocks: %+v", a)
	}
	stop()
	for s := range subregions {
		w.dead[s].Store(true)
	}
	for i := range w.controls {
		w.skew[i].Store(int64(time.Hour))
		w.restart(i)
	}
	w.runFor(time.Minute)
	w.keepRunning()
	if a := must(w.client(0).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "after"}})); !a.DateUnconfirmed {
		t.Errorf("an hour fast: %+v", a)
	}
}

func TestTheLogHasASensorsOrdersInTurnThoughOneClockIsALittleFast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.skew[0].Store(int64(1800 * time.Millisecond))
	retired := must(w.client(0).ActOnSensor(t.Context(), 1, api.VerbRetire, api.Note{}))
	w.eventually("control 1 has the retirement", func() bool { return len(w.controls[1].Actions()) == 1 })
	enrolled := must(w.client(1).ActOnSensor(t.Context(), 1, api.VerbEnroll, api.Note{}))
	if log := must(w.client(1).Actions(t.Context())).Actions; !slices.Equal(log, []api.Action{*retired, *enrolled}) {
		t.Errorf("the log is %+v, after %+v and %+v", log, retired, enrolled)
	}
}

// Only storage can tell the other replica of the retirement, and its next heartbeat would be too late.
func TestAnEnrolmentEndsARetirementThatItsReplicaHadYetToRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.apart.Store(true)
	w.skew[2].Store(int64(1800 * time.Millisecond))
	parted := w.now()
	w.eventually("each replica goes its own way", func() bool { return w.now().Sub(parted) > 10*time.Second })
	first := w.plan.Enrolled() - 10
	for id := first; id < first+10; id++ {
		var retired, enrolled *api.Action
		act := func(control int, what string, done **api.Action) {
			w.eventually(what, func() bool {
				*done, _ = w.client(control).ActOnSensor(t.Context(), id, what, api.Note{})
				return *done != nil
			})
		}
		act(2, api.VerbRetire, &retired)
		if act(3, api.VerbEnroll, &enrolled); enrolled.At <= retired.At {
			t.Errorf("%+v came after %+v", enrolled, retired)
		}
	}
}
