package sim_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/segment"
)

// A segment is signed whole, so its first reading stays for as long as its last.
func TestASegmentGoesOnceItsLastPeriodHasExpired(t *testing.T) {
	t.Parallel()
	const length, retention = 2 * time.Minute, 12 * time.Minute
	s := tell(t, `
protocol: {seal_after: 8m, retention: 12m}
faults: [{what: power-loss, who: storage 1, at: 1m, for: 10m}]`)
	for _, want := range []struct {
		at   time.Duration
		held bool
	}{{length + retention - time.Second, true}, {length + retention + 2*s.Plan.Period, false}} {
		s.runUntil(want.at)
		for _, n := range s.Plan.Holders(1) {
			if held := len(segment.Store{Disk: s.Disk(n)}.In(segment.IntervalAt(s.Plan, 1, 0))) > 0; held != want.held {
				t.Errorf("at %v, that storage %d has the first segment is %v", want.at, n, held)
			}
		}
	}
}
