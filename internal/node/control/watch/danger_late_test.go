package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/proto/roster"
)

// Each reading takes three minutes to arrive, so no present window ever has one.
func TestAFloodWhoseReadingsAreAlwaysLateReminds(t *testing.T) {
	r := newRig(t, func(c *roster.Config) {
		c.Reach, c.Remind, c.Danger = 0, 10*time.Minute, []api.Rule{floodRule("high", api.LevelAction)}
	})
	for range 35 * time.Minute / r.Plan.Period {
		r.logReadings(r.Plan.PeriodAt(r.Now().Add(-3*time.Minute)), 1000, 21)
		r.lookFor(r.Plan.Period)
	}
	if late := r.Sub.Alarms.OfKind(alarm.LateDanger); len(late) != 1 || r.dangerAsks() != 4 {
		t.Errorf("%d late alarms ask %d times", len(late), r.dangerAsks())
	}
}
