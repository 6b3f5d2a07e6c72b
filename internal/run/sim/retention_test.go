package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
)

func TestOnlyTheRetentionInForceExpiresReadings(t *testing.T) {
	const paused = "{what: pause, who: control 1, at: 90s, for: 200s}"
	for name, faults := range map[string]string{
		"a replica misses the change": paused,
		"its twin is down too":        paused + ", {what: kill, who: control 0, at: 289s, for: 60s}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := tell(t, "seed: 1\nprotocol: {retention: 1m, period: 10s}\nchanges: [{at: 100s, retention: 5m}]\nfaults: ["+faults+"]")
			q := api.Query{Kind: "pressure", From: sim.Start.Add(2 * time.Minute).Stamp(), To: sim.Start.Add(3 * time.Minute).Stamp()}
			s.runUntil(6 * time.Minute)
			if a, err := s.Ask(t.Context(), q); err != nil || a.Label != api.Complete || len(a.Readings) == 0 {
				t.Fatalf("within the longer retention, the third minute is %+v, %v", a, err)
			}
		})
	}
}
