package office

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

func TestAnActionCountsFromNowUnlessItHasWaited(t *testing.T) {
	o := &Office{clock: stoppedClock{}}
	for waited, want := range map[time.Duration]time.Duration{PromptWithin: 0, 2 * PromptWithin: 2 * PromptWithin} {
		if got := o.clock.Date().Sub(o.given(api.Action{At: o.clock.Date().Add(-waited).Stamp()})); got != want {
			t.Errorf("after %v, it counts from %v ago", waited, got)
		}
	}
}

type stoppedClock struct{ view.Clock }

func (stoppedClock) Date() roster.Time { return 1.8e18 }
