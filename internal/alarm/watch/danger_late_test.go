package watch

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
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

// newLongLagRig has a lag of ten minutes, and has heard nothing for five.
func newLongLagRig(t *testing.T, rule api.Rule) (_ *rig, threeMinutesAgo roster.Period) {
	r := newRig(t, func(c *roster.Config) { c.Lag, c.Danger = 10*time.Minute, []api.Rule{rule} })
	r.At(r.Plan.Start.Add(time.Hour))
	r.lookFor(5 * time.Minute)
	return r, r.Plan.PeriodAt(r.Now().Add(-3 * time.Minute))
}

func TestALongLagKeepsNoFloodBack(t *testing.T) {
	r, first := newLongLagRig(t, floodRule("high", api.LevelAction))
	for p := first; p < first+6; p++ {
		r.logReadings(p, 1000, 21)
	}
	if alarms := r.lookFor(5 * time.Second); len(alarms) != 1 || alarms[0].Late {
		t.Fatalf("%+v", alarms)
	}
	if r.lookFor(12 * time.Minute); r.dangerAsks() != 1 {
		t.Errorf("it asks %d times", r.dangerAsks())
	}
}

func TestWithinALongLagAShareWaitsForTheCalmReadingsOfABacklog(t *testing.T) {
	for _, othersCome := range []bool{true, false} {
		half := floodRule("half", api.LevelAction)
		half.Share = 0.5
		r, flooded := newLongLagRig(t, half)
		r.logReadings(flooded, 1000, 21)
		if alarms := r.lookFor(25 * time.Second); len(alarms) > 0 {
			t.Fatalf("at once: %+v", alarms)
		}
		for p := flooded - 2; p <= flooded+2 && othersCome; p++ {
			r.logReadings(p, 500, 23, 25, 27, 29)
		}
		if alarms := r.lookFor(40 * time.Second); (len(alarms) == 0) != othersCome {
			t.Errorf("if the others come is %v: %+v", othersCome, alarms)
		}
	}
}
