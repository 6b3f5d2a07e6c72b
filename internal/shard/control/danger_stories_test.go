package control

import (
	"slices"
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
		for r.now().Sub(r.Plan.Start) < 75*time.Minute { // the flood begins after ten
			r.flows(1, kPa{21: 100})
			r.watcher.WatchOpen(r.sub.index)
		}
		if a := alarm.Group(r.sub.alarms.Episodes())[0]; r.dangerAsks() != asks || strings.Contains(a.Why, "reminder") != (asks > 1) || a.Why == "" {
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
				r.watcher.WatchOpen(sub.index)
			}
		}
	}
	var asked []time.Duration
	for _, e := range r.Episodes() {
		for _, ask := range e.Asks[1:] {
			asked = append(asked, ask.At.Sub(r.Plan.Start).Round(time.Minute))
		}
	}
	if slices.Sort(asked); !slices.Equal(slices.Compact(asked), []time.Duration{30 * time.Minute, 60 * time.Minute, 90 * time.Minute}) {
		t.Errorf("it reminds after %v", asked)
	}
}
