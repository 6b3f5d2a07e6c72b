package client

import (
	"testing"
	"time"
)

func TestQueriesGoToAMuchQuickerTwin(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		first, twin, ago time.Duration
		twinFailed       bool
		swapped          bool
	}{
		"both are quick":           {first: 20 * ms, twin: ms},
		"both are slow":            {first: 300 * ms, twin: 200 * ms},
		"the first is slow":        {first: 300 * ms, twin: 20 * ms, swapped: true},
		"the twin is untried":      {first: 300 * ms},
		"the twin has failed":      {first: 300 * ms, twin: 20 * ms, twinFailed: true},
		"it is time for a new try": {first: 300 * ms, twin: 20 * ms, ago: paceLasts},
	} {
		c, err := New(Config{Servers: []string{"http://a", "http://b"}})
		if err != nil {
			t.Fatal(err)
		}
		all, now := c.fleet.Load().servers, time.Now()
		if all[0].pace.note(now.Add(-tc.ago), tc.first); tc.twin > 0 {
			all[1].pace.note(now, tc.twin)
		}
		if tc.twinFailed {
			all[1].shun()
		}
		if got := c.quickerFirst(now, []*server{all[0], all[1]}); (got[0] == all[1]) != tc.swapped || got[0] == got[1] {
			t.Errorf("%s: it asks %s first", name, got[0].base)
		}
	}
}
