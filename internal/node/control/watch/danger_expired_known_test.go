package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

// Neither half of the flood meets the rule by itself.
func TestKnownIssueAnExpiredFloodThatComesOnBothSidesOfARestartIsMissed(t *testing.T) {
	alarms := func(restart bool) int {
		most := floodRule("most", api.LevelAction)
		most.Share = 0.6
		r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{most} })
		r.At(r.Plan.PeriodStart(60))
		r.Ledger.QueueUnjudged(30)
		r.Ledger.Expire(r.Plan.PeriodStart(30))
		flood := func(ids ...roster.SensorID) int {
			for p := roster.Period(10); p < 16; p++ {
				r.logReadings(p, 1000, ids...)
			}
			return len(r.lookFor(time.Minute))
		}
		flood(21, 23)
		if restart {
			r.Ledger.Checkpoint(r.Now())
			r.stopAndStart()
		}
		return flood(25, 27)
	}
	if alarms(false) == 0 {
		t.Fatal("there is no alarm without the restart")
	}
	known.IssueIf(t, alarms(true) == 0, "the rule is met, and there is no alarm")
}
