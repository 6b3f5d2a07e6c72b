package sim_test

import (
	"testing"
	"time"

	"example.com/levee/internal/run/sim"
)

func TestANodeWhoseDiskHasStalledIsNoCopy(t *testing.T) {
	t.Parallel()
	s := tellWith(t, small(t, "faults: [{what: slow, who: storage 1, delay: 30s, at: 20s, for: 20s}]"), sim.Options{})
	expect := func(at time.Duration, copies int) {
		s.runUntil(at)
		o, _ := s.Observe(0)
		for _, n := range o.Nodes[:3] {
			if n.Copies != copies {
				t.Errorf("at %v subregion %d has %d copies", at, n.Subregion, n.Copies)
			}
		}
	}
	expect(19*time.Second, 3)
	expect(32*time.Second, 2)
	expect(90*time.Second, 3)
}
