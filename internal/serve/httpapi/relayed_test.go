package httpapi

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/alarm"
)

// loneRecords has control 2 raise an alarm and take a note that its replica cannot learn of, and control 0 show both.
func loneRecords(t *testing.T) (w *world, shows func() (alarm *api.Alarm, note bool)) {
	t.Helper()
	w = newWorld(t, settled)
	w.cut[2].Store(true)
	// The order is given between steps. Beside them, its time could be seconds old, like a clock that has jumped back.
	w.later(func() {
		for range 80 {
			w.step(100 * time.Millisecond)
		}
		retire := api.Note{Comment: "lone"}.Action(w.now().Stamp(), api.VerbRetire, "sensor 261")
		if err := w.controls[2].ActOnSensor(w.now(), deadSensor, retire, nil, func() {}); err != nil {
			t.Error(err)
		}
	})
	c := w.client(0)
	shows = func() (alarm *api.Alarm, note bool) {
		alarms := must(c.Alarms(t.Context())).Alarms
		if i := slices.IndexFunc(alarms, func(a api.Alarm) bool { return strings.HasPrefix(a.ID, "isolation-") }); i >= 0 {
			alarm = &alarms[i]
		}
		return alarm, slices.ContainsFunc(must(c.Actions(t.Context())).Actions, func(a api.Action) bool { return a.Comment == "lone" })
	}
	// One slow reply would send control 0 to the other replica for as long as the cut lasts, so at first it has no choice.
	relay := w.servers[0]
	both := relay.peers.clients()
	only := *both
	only.byShard = []*peerShard{nil, {crowdedFrom: 512, client: both.byIndex[2], patience: relay.peers.patience}}
	relay.peers.current.Store(&only)
	defer relay.peers.current.Store(both)
	w.eventually("control 0 shows what control 2 alone has", func() bool {
		alarm, note := shows()
		return alarm != nil && note
	})
	return w, shows
}

func TestChangingReplicasHidesNoRecordThatWasShown(t *testing.T) {
	t.Parallel()
	w, shows := loneRecords(t)
	w.kill(2)
	shown, note := shows()
	if shown == nil || !note {
		t.Fatalf("through the other replica: alarm %+v, note %v", shown, note)
	}
	done := must(w.client(0).ActOnAlarm(t.Context(), shown.ID, api.VerbAck, api.Note{By: "ana"}))
	if alarm, _ := shows(); alarm.Acknowledged == nil || *alarm.Acknowledged != *done {
		t.Errorf("after an acknowledgement: %+v", alarm)
	}
	w.kill(3)
	if alarm, note := shows(); alarm == nil || !note {
		t.Errorf("with no replica left: alarm %+v, note %v", alarm, note)
	}
	if got := must(w.client(0).Alarms(t.Context())).Unreachable; !slices.Equal(got, api.Span(4, 7)) {
		t.Errorf("unreachable: %v", got)
	}
}

// Nobody could ever close an alarm that only its relay remembers.
func TestARelayedRecordGoesOnceItsOnlyHolderIsBackWithoutIt(t *testing.T) {
	t.Parallel()
	w, shows := loneRecords(t)
	w.kill(2)
	shows() // control 0 now prefers control 3

	// Control 3's node stands in for a control 2 that has rebuilt its store.
	o := w.servers[2].Options
	o.Node = w.controls[3]
	back := httptest.NewServer(must(New(o)))
	defer back.Close()
	relay := w.servers[0]
	relay.peers.clients().byIndex[2] = must(client.New(client.Config{Servers: []string{back.URL}, Token: operatorToken}))
	if alarm, note := shows(); alarm == nil || !note {
		t.Fatalf("before it is known to be back: alarm %+v, note %v", alarm, note)
	}
	relay.peers.states.ask(t.Context(), relay.peers.clients().byIndex[2], 2, relay.peers.patience)
	if alarm, note := shows(); alarm != nil || note {
		t.Errorf("still shown: alarm %+v, note %v", alarm, note)
	}
}

// A process that is cut off from storage is not ready, but still answers.
func TestARelayKeepsUpWithAReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	w, _ := loneRecords(t)
	relay := w.servers[0]
	other := *relay.peers.clients()
	other.byShard = []*peerShard{nil, {crowdedFrom: 512, client: other.byIndex[3], patience: relay.peers.patience}}
	relay.peers.current.Store(&other)
	w.later(func() {
		retire := api.Note{Comment: "later"}.Action(w.now().Stamp(), api.VerbRetire, "sensor 262")
		if err := w.controls[2].ActOnSensor(w.now(), deadSensor+1, retire, nil, func() {}); err != nil {
			t.Error(err)
		}
	})
	c := w.client(0)
	w.eventually("control 0 shows control 2's later action", func() bool {
		relay.peers.states.ask(t.Context(), other.byIndex[2], 2, relay.peers.patience)
		return slices.ContainsFunc(must(c.Actions(t.Context())).Actions, func(a api.Action) bool { return a.Comment == "later" })
	})
}

func TestAnAlarmOutlastsItsShardThoughNobodyHadAskedForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	inBackground(t, w.servers[0].watchControls)
	w.dead[6].Store(true)
	down := func(a api.Alarm) bool {
		return a.Kind == api.NodeDown && a.Closed == nil && slices.Contains(a.Subregions, 6)
	}
	w.eventually("control 0 has heard of it", func() bool {
		return slices.ContainsFunc(w.servers[0].alarmIndex().Open(), func(l *alarm.Listed) bool { return down(*l.Alarm()) })
	})
	w.kill(2)
	w.kill(3)
	list := must(w.client(0).Alarms(t.Context()))
	i := slices.IndexFunc(list.Alarms, down)
	if i < 0 {
		t.Fatalf("the list has %+v", list)
	}
	if _, report := w.request("GET", "/v1/report", operatorToken, ""); !strings.Contains(report, "storage 6 is down") {
		t.Errorf("the report lacks %s", list.Alarms[i].ID)
	}
	restarted := httptest.NewServer(must(New(w.servers[0].Options)))
	defer restarted.Close()
	c := must(client.New(client.Config{Servers: []string{restarted.URL}, Token: operatorToken}))
	if again := must(c.Alarms(t.Context())); !slices.ContainsFunc(again.Alarms, down) {
		t.Errorf("after a restart the list has %+v", again)
	}
}

// Its disk may be old or empty, and it cannot tell.
func TestAProcessThatHasReachedNobodySaysThatItsListsMayBeShort(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	lacks := func(control int) []int {
		defer w.keepRunning()() // a list asks the twin, or storage
		c := w.client(control)
		alarms, actions := must(c.Alarms(t.Context(), 1, 2)).Unreachable, must(c.Actions(t.Context(), 1, 2)).Unreachable
		if !slices.Equal(alarms, actions) {
			t.Errorf("control %d may lack the alarms of %v, but the actions of %v", control, alarms, actions)
		}
		return alarms
	}
	run := func(d time.Duration) {
		for range d / (100 * time.Millisecond) {
			w.step(100 * time.Millisecond)
		}
	}
	w.cut[0].Store(true)
	run(30 * time.Second)
	if alone, twin := lacks(0), lacks(1); !slices.Equal(alone, []int{1, 2}) || twin != nil {
		t.Errorf("the lone process may lack %v, and its twin %v", alone, twin)
	}
	for s := range w.dead {
		w.dead[s].Store(true)
	}
	w.cut[0].Store(false)
	run(5 * time.Second)
	if got := lacks(0); got != nil {
		t.Errorf("having heard its twin, it may lack %v", got)
	}
}
