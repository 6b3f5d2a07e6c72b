package campaign

import (
	"fmt"
	"testing"
)

// holds expects a small levee with one replica to break no rule under some faults.
func holds(t *testing.T, faults string) {
	t.Helper()
	o := tried(t, `seed: 1
layout: {subregions: 2, sensors: 30, length: 100, spares: 2}
deployment: {replicas: 1}
queries: {rate: 4, watch: 0, census: 0, odd: 0, max_window: 9m}
faults:`+faults)
	if len(o.Violations) > 0 {
		t.Error(o)
	}
}

// The second step back is taken for a clock that runs backwards, so the process keeps its own time going.
func TestWindowsAreRightSoonAfterQuickStepsBack(t *testing.T) {
	t.Parallel()
	holds(t, `
- {what: skew-clock, who: control 0, at: 80s, offset: 3.2s}
- {what: skew-clock, who: control 0, at: 80.8s, for: 800ms, offset: 1.6s}`)
}

// Nothing on any disk is ahead of the clocks. The slowest go on from where storage stopped.
func TestServersThatAllStartSlowAfterAnOutageVouchForNoOldWindow(t *testing.T) {
	for _, slowBy := range []int{30, 100, 108} {
		t.Run(fmt.Sprint(slowBy), func(t *testing.T) {
			t.Parallel()
			holds(t, fmt.Sprintf(`
- {what: power-loss, who: storage 0-1, at: 41s, for: 3m}
- {what: power-loss, who: cluster, at: 147s, for: 2s}
- {what: skew-clock, who: storage 0-1, at: 148s, for: 14s, offset: -%[1]ds}
- {what: skew-clock, who: control 0, at: 148s, for: 14s, offset: -%[1]ds}`, slowBy))
		})
	}
}
