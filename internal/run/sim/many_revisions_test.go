package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// A script makes revisions faster than a round trip, so no node is ever level with the control center.
func TestTenRevisionsASecondDelayNoAnswerAndNoAlarm(t *testing.T) {
	t.Parallel()
	for _, link := range []string{"storm-cellular", "satellite"} {
		sc, err := scenario.Load("calm", scenario.Overrides{Subregions: 3, Set: []string{
			"backhaul=" + link, "queries.rate=0", "queries.census=0", "values.floods=[{subregions: 1, at: 1m5s, share: 0.33}]",
		}})
		if err != nil {
			t.Fatal(err)
		}
		s, err := sim.New(sc, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		var alarmed time.Duration
		for at := time.Minute; at < 2*time.Minute; at += 100 * time.Millisecond {
			if err := s.RunUntil(t.Context(), at); err != nil {
				t.Fatal(err)
			}
			if err := s.ApplyRules(nil); err != nil { // any revision will do
				t.Fatal(err)
			}
			seen, _ := s.Observe(0)
			for _, a := range seen.Alarms {
				if a.Kind == api.Danger && alarmed == 0 {
					alarmed = at
				}
			}
		}
		r := s.Result()
		if share := r.HealthyUnavailable; share.Value() > 0.01 || alarmed == 0 {
			t.Errorf("on %s, with ten revisions a second for a minute: healthy parts unavailable: %v; the flood of 1m5s alarmed at %v", link, share, alarmed)
		}
	}
}
