package httpapi

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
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
