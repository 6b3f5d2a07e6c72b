package bulletin

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProcessRestsOnlyWhileTheHubHasJustSeenWhatItSaw(t *testing.T) {
	up, down := Mark{State: "up", Records: "1"}, Mark{Down: true}
	for name, c := range map[string]struct {
		change func(hub, own *Board)
		wakes  bool
	}{
		"nothing":              {func(_, _ *Board) { time.Sleep(Every) }, false},
		"its records change":   {func(hub, _ *Board) { hub.See(0, Mark{State: "up", Records: "2"}, time.Now()) }, false},
		"another dies":         {func(hub, own *Board) { hub.See(1, down, time.Now()); own.See(1, down, time.Now()) }, false},
		"it dies":              {func(hub, _ *Board) { hub.See(0, down, time.Now()) }, true},
		"it restarts":          {func(hub, _ *Board) { hub.See(0, Mark{State: "up again"}, time.Now()) }, true},
		"it hangs":             {func(_, _ *Board) { time.Sleep(2 * Every) }, true},
		"cut off from another": {func(_, own *Board) { own.See(1, down, time.Now()) }, true},
		"the hub is lost":      {nil, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			hub, own := New(2), New(2)
			for index := range 2 {
				hub.See(index, up, time.Now())
				own.See(index, up, time.Now())
			}
			if own.Read(hub.Post(own.Edition(), time.Now())); hub.Post(own.Edition(), time.Now()).Marks != nil || !hub.IsHub(time.Now()) || own.IsHub(time.Now()) {
				t.Error("the marks are sent again, or the wrong one is a hub")
			}
			var woken atomic.Bool
			go func() {
				own.Rest(t.Context(), func() bool { return own.Agrees(0) })
				woken.Store(true)
			}()
			if synctest.Wait(); c.change == nil {
				own.Read(Bulletin{})
			} else {
				c.change(hub, own)
				own.Read(hub.Post(own.Edition(), time.Now()))
			}
			own.Review()
			if synctest.Wait(); woken.Load() != c.wakes {
				t.Errorf("%s: woken is %v", name, woken.Load())
			}
		})
	}
}
