package watch

import (
	"testing"
	"time"

	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

// setBack is a clock that is taken to be fast.
type setBack struct {
	watched.Clock
	by time.Duration
}

func (c *setBack) Date() roster.Time { return c.Clock.Date().Add(-c.by) }

func TestADateThatGoesBackAsAnOutageEndsLeavesThatEndWhereItWas(t *testing.T) {
	r := newRig(t)
	clock := &setBack{Clock: r.watcher.clock}
	r.watcher.clock = clock
	watch := func(seconds int, condition availability.Reason, back time.Duration) {
		r.condition, clock.by = condition, back
		for range seconds {
			r.After(time.Second)
			r.watcher.WatchAudible(r.Sub.Index)
		}
	}
	watch(600, availability.Restarted, 0)
	ended := r.Now()
	watch(60, availability.Available, 0)
	watch(3, availability.Available, 8*time.Minute)
	watch(1, availability.Available, 0)
	if regained := r.watcher.states.of(r.watcher.layout.Subregion(2)).audibility.regained; regained < ended {
		t.Errorf("its sensors count as audible from %v before the outage's end", ended.Sub(regained))
	}
}
