package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// The links need minutes for the logs. Meanwhile what is unread must be a gap, and afterwards a row.
func TestAnEmptyControlProcessBehindNarrowLinksHidesNothing(t *testing.T) {
	t.Parallel()
	const wiped = 30 * time.Minute
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 3, sensors: 60, length: 100}
deployment: {replicas: 1, backhaul: {round_trip: 100ms, mbits: 0.032}}
queries: {rate: 0.01, watch: 0, census: 0}
faults: [{what: wipe, who: control 0, at: 30m, for: 1s}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{RememberAll: true})
	q := api.Query{Kind: "pressure", From: sim.Start.Stamp(), To: sim.Start.Add(wiped - 2*time.Minute).Stamp()}
	s.runUntil(wiped - 10*time.Second)
	before, err := s.Ask(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	short := 0
	for at := wiped + 70*time.Second; ; at += 10 * time.Second {
		s.runUntil(at)
		a, err := s.Ask(t.Context(), q)
		if err == nil && len(a.Readings) == len(before.Readings) {
			break
		}
		if err == nil {
			short++
		}
		if at > wiped+10*time.Minute {
			t.Fatal("the rows are not back")
		}
	}
	if short == 0 {
		t.Error("no answer came during the refill")
	}
}
