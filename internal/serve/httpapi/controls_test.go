package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/serve/peer"
)

func TestOnlyItsOwnAnswerEndsAnotherShardsControlAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(2)
	w.kill(3)
	for _, index := range []int{2, 3} {
		inBackground(t, func(ctx context.Context) { w.servers[0].watch.Follow(ctx, index) })
	}
	down := func() (processes []string) {
		for _, a := range alarm.Group(w.controls[0].Episodes()) {
			if a.Kind == api.ControlDown && a.Closed == nil {
				processes = append(processes, a.Processes...)
			}
		}
		return processes
	}
	w.eventually("both are down", func() bool { return len(down()) == 2 })
	w.killed[3].Store(false)
	w.eventually("one is back", func() bool { return !slices.Contains(down(), "control 3") })
	for back := w.now(); w.now().Sub(back) < peer.AskOtherEvery+time.Second; time.Sleep(10 * time.Millisecond) {
		if !slices.Contains(down(), "control 2") {
			t.Fatal("the alarm has ended for the one that is still dead")
		}
	}
}

func TestATwinThatRestartsBetweenTwoAskingsIsNotLeftToWatch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	watcher := w.servers[0].peers
	for range 2 {
		if watcher.Check(t.Context(), 3); !watcher.States.Watches(3) {
			t.Fatal("a steady twin does not watch")
		}
	}
	restarted := make(chan struct{})
	w.later(func() { w.restart(3); close(restarted) })
	<-restarted
	w.eventually("it is ready", func() bool { return w.servers[3].unready() == nil })
	if watcher.Check(t.Context(), 3); watcher.States.Watches(3) {
		t.Error("the restart went unnoticed")
	}
}

func TestAProcessThatHangsHasItsAlarmBeforeTheRequestIsGivenUp(t *testing.T) {
	t.Parallel()
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(hung.Close)
	w := newWorld(t, settled, func(o *Options) { o.Controls = slices.Replace(slices.Clone(o.Controls), 1, 2, hung.URL) })
	w.servers[0].peers.Patience = time.Hour
	inBackground(t, func(ctx context.Context) { w.servers[0].watch.Follow(ctx, 1) })
	w.eventually("it has an alarm", func() bool {
		return slices.ContainsFunc(w.controls[0].Episodes(), func(e alarm.Episode) bool { return e.Kind == api.ControlDown })
	})
	if state := w.servers[0].peers.States.All()[1]; state.State != api.ControlIsDown {
		t.Errorf("its state is %+v", state)
	}
}

func TestAProcessThatIsShortOfCPUDoesNotBlameOthersForItsOwnDelay(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	var answered atomic.Int32
	late := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if time.Sleep(delay); r.URL.Path == "/readyz" {
			answered.Add(1)
		}
	}))
	t.Cleanup(late.Close)
	w := newWorld(t, settled, func(o *Options) {
		o.Controls, o.Overload = slices.Replace(slices.Clone(o.Controls), 1, 2, late.URL), func() float64 { return 100 }
	})
	s := w.servers[0]
	s.peers.Patience = delay / 10
	inBackground(t, func(ctx context.Context) { s.watch.Follow(ctx, 1) })
	w.eventually("it has asked twice", func() bool { return answered.Load() >= 2 })
	if state := s.peers.States.All()[1]; state.State != api.ControlUp {
		t.Errorf("its twin's state is %+v", state)
	}
}
