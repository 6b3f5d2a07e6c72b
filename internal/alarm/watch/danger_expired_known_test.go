package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
)

// Neither part of the flood meets the rule by itself.
func TestKnownIssueAFloodIsMissedIfPartOfItExpiresBeforeTheRestComes(t *testing.T) {
	alarms := func(expires bool) int {
		most := floodRule("most", api.LevelAction)
		most.Share = 0.6
		r := newRig(t, func(c *roster.Config) { c.Danger = []api.Rule{most} })
		r.At(r.Plan.PeriodStart(60))
		come := func(value roster.Value, ids ...roster.SensorID) {
			for p := roster.Period(10); p < 16; p++ {
				r.logReadings(p, value, ids...)
			}
		}
		come(100, 27, 29)
		come(1000, 21)
		if early := r.lookFor(10 * time.Minute); len(early) > 0 {
			t.Fatalf("the first part raises %+v", early)
		}
		if expires {
			r.Ledger.QueueUnjudged(30)
			r.Ledger.Expire(r.Plan.PeriodStart(30))
		}
		come(1000, 23, 25)
		return len(r.lookFor(time.Minute))
	}
	if alarms(false) == 0 {
		t.Fatal("there is no alarm though nothing has expired")
	}
	known.IssueIf(t, alarms(true) == 0, "the rule is met, and there is no alarm")
}
