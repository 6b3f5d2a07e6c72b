package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
)

// A batch waits for longer than the period, so the cut may come at any of its ages.
func TestTheOpenBatchOfANodeThatIsCutOffIsNoSilence(t *testing.T) {
	for at := 20 * time.Second; at < 23*time.Second; at += 500 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			t.Parallel()
			sc := small(t, fmt.Sprintf("protocol: {period: 2s, lag: 2s, deadline: 1s, transmit_budget: 0.2}\nfaults: [{what: cut, who: storage 1-3, at: %v}]", at))
			sc.Layout.Subregions, sc.Layout.Sensors, sc.Layout.Length, sc.Layout.Width, sc.Values.Pressure.Mean = 5, 12, 100, 30, 50
			sc.Queries.Rate, sc.Queries.Watch, sc.Queries.Census, sc.Values.Pressure.Spread = 0, 0, 0, 1
			if alarms := tellWith(t, sc, sim.Options{}).alarmsAt(at+10*time.Second, api.Silence); len(alarms) > 0 {
				t.Errorf("with nobody dead: %s", alarms[0].Reason)
			}
		})
	}
}
