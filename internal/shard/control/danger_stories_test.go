package control

import (
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

func TestADangerThatStandsRemindsAndSaysSo(t *testing.T) {
	for remind, asks := range map[time.Duration]int{0: 3, 10 * time.Minute: 7, 24 * time.Hour: 1} {
		r := newRig(t, func(c *roster.Config) {
			c.Reach, c.Remind, c.Danger = 0, remind, []api.Rule{floodRule("high", api.LevelWarning)}
		})
		r.flows(int(65*time.Minute/r.Plan.Period), kPa{21: 100})
		if a := alarm.Group(r.sub.alarms.Episodes())[0]; r.dangerAsks() != asks || strings.Contains(a.Reason, "reminder") != (asks > 1) || a.Why == "" {
			t.Errorf("every %v, it asks %d times: %+v", remind, r.dangerAsks(), a)
		}
	}
}

// The flood reaches a further subregion every five minutes.
func TestTheSubregionsOfOneFloodRemindTogether(t *testing.T) {
	r := newFloodRig(t)
	began := r.now()
	for r.now().Sub(began) < 100*time.Minute {
		r.water([]roster.SensorID{1, 11, 21, 31, 41}[:min(5, 1+r.now().Sub(began)/(5*time.Minute))]...)
		for range 2 {
			for _, sub := range r.layout.ownedSubregions() {
				r.watchDanger(sub.view)
			}
		}
	}
	var asked []time.Duration
	for _, n := range alarm.Incidents(r.Episodes())[0].Notices("") {
		if n.Event == api.Grew {
			asked = append(asked, roster.TimeOf(n.Alarm.Raised.UTC()).Sub(began).Round(time.Minute))
		}
	}
	if len(asked) > 4 || len(asked) < 3 || asked[0] != 30*time.Minute {
		t.Errorf("it reminds after %v", asked)
	}
}
