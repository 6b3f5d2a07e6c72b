package sim_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

func TestAnOldAlarmDoesNotSaySteadyWhileItsFloodFalls(t *testing.T) {
	t.Parallel()
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 2, sensors: 60, length: 200}
values: {floods: [{subregions: 1, at: 30s, for: 12m, share: 0.95}]}
queries: {rate: 0, watch: 0, census: 0}`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	meanAt := func(at time.Duration) (mean float64) {
		s.runUntil(at)
		rows := s.mustAsk(api.Query{Kind: "pressure", Subregions: api.Subregions{1}, Last: 30 * time.Second}).Readings
		for _, r := range rows {
			mean += r.Value / float64(len(rows))
		}
		return mean
	}
	crest, found := meanAt(8*time.Minute), ""
	for at := 9 * time.Minute; at < 16*time.Minute; at += 10 * time.Second {
		fallen := crest - meanAt(at)
		for _, a := range s.alarmsAt(at, api.Danger) {
			if r := a.Rate; r != nil && r.Direction == api.Steady && fallen > 20 && at-s.into(r.To) > time.Minute {
				found = fmt.Sprintf("the mean has fallen by %.0f kPa, and the alarm's rate is steady, from %v ago", fallen, at-s.into(r.To))
			}
		}
	}
	if found != "" {
		t.Error(found)
	}
}
