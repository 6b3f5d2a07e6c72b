package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

func TestOnlyItsOwnAnswerEndsAnotherShardsControlAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(2)
	w.kill(3)
	for _, index := range []int{2, 3} {
		inBackground(t, func(ctx context.Context) { w.servers[0].watchControl(ctx, index) })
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
	for back := w.now(); w.now().Sub(back) < askOtherEvery+time.Second; time.Sleep(10 * time.Millisecond) {
		if !slices.Contains(down(), "control 2") {
			t.Fatal("the alarm has ended for the one that is still dead")
		}
	}
}

func TestAShardWatchesThroughDeadOnesToTheNextThatLives(t *testing.T) {
	config := roster.DefaultConfig(start, 8)
	config.ShardSize = 2
	s := &Server{Options: Options{Plan: must(roster.NewPlan(config))}, shard: 2, peers: &peers{states: newControlStates(8)}}
	for _, c := range []int{6, 7, 0, 1, 2} {
		s.peers.states.states[c].State = api.ControlIsDown
	}
	if got := [3]bool{s.unwatchedUpTo(3), s.unwatchedUpTo(0), s.unwatchedUpTo(1)}; got != [3]bool{true, true, false} {
		t.Errorf("it answers for the next three shards: %v", got)
	}
}

func TestAShardWatchesAnotherUntilAReplicaOfThatHasLongBeenReady(t *testing.T) {
	config := roster.DefaultConfig(start, 4)
	config.ShardSize = 2
	s := &Server{Options: Options{Plan: must(roster.NewPlan(config))}, peers: &peers{states: newControlStates(4)}}
	longAgo, later := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	s.peers.states.note(api.Control{Control: 2, State: api.ControlIsDown}, longAgo)
	for i, step := range []struct {
		twin    api.ControlState
		at      time.Time
		watched bool
	}{
		{api.ControlUp, later, false},
		{api.ControlNotReady, longAgo, true},
		{api.ControlUp, longAgo, false},
		{api.ControlIsDown, longAgo, true},
		{api.ControlUp, later, true},
	} {
		if s.peers.states.note(api.Control{Control: 3, State: step.twin}, step.at); s.unwatchedUpTo(1) != step.watched {
			t.Errorf("step %d: watched is not %v", i, step.watched)
		}
	}
}

func TestATwinThatRestartsBetweenTwoAskingsIsNotLeftToWatch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	watcher := w.servers[0].peers
	for range 2 {
		if watcher.check(t.Context(), 3); !watcher.states.watches(3) {
			t.Fatal("a steady twin does not watch")
		}
	}
	restarted := make(chan struct{})
	w.later(func() { w.restart(3); close(restarted) })
	<-restarted
	w.eventually("it is ready", func() bool { return w.servers[3].unready() == nil })
	since := time.Now()
	if watcher.check(t.Context(), 3); watcher.states.outAt[3].Before(since) {
		t.Error("the restart went unnoticed")
	}
}

func TestAProcessThatHangsHasItsAlarmBeforeTheRequestIsGivenUp(t *testing.T) {
	t.Parallel()
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(hung.Close)
	w := newWorld(t, settled, func(o *Options) { o.Controls = slices.Replace(slices.Clone(o.Controls), 1, 2, hung.URL) })
	w.servers[0].peers.patience = time.Hour
	inBackground(t, func(ctx context.Context) { w.servers[0].watchControl(ctx, 1) })
	w.eventually("it has an alarm", func() bool {
		return slices.ContainsFunc(w.controls[0].Episodes(), func(e alarm.Episode) bool { return e.Kind == api.ControlDown })
	})
	if state := w.servers[0].peers.states.all()[1]; state.State != api.ControlIsDown {
		t.Errorf("its state is %+v", state)
	}
}
