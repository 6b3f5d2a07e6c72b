package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/run/sim"
	"example.com/levee/internal/world/scenario"
)

// With so short a seal_after each period is a segment, and the outage's go first, one at a time.
func TestKnownIssueSealingIsLateAfterALongOutageWithAShortSealAfter(t *testing.T) {
	t.Parallel()
	const repaired = 2 * time.Hour
	sc, err := scenario.Parse(t.Name(), []byte(`
extends: calm
layout: {subregions: 2, sensors: 20, length: 100}
protocol: {seal_after: 2m}
deployment: {replicas: 1, backhaul: {round_trip: 600ms, mbits: 0.256}}
queries: {rate: 0, watch: 0, census: 0}
faults: [{what: power-loss, who: storage 0-1, at: 1m, for: 119m}]`))
	if err != nil {
		t.Fatal(err)
	}
	s := tellWith(t, sc, sim.Options{})
	logAt := func(at time.Duration) *signedlog.Archive {
		s.runUntil(at)
		log, err := signedlog.Open(s.Plan, new(keys.Public), s.Disk(1), signedlog.Log{Subregion: 1})
		if err != nil {
			t.Fatal(err)
		}
		return log
	}
	written := logAt(repaired + time.Minute).Vector()
	keptAt := func(at time.Duration) bool {
		log := logAt(at)
		return slices.ContainsFunc(written, func(tip signedlog.Head) bool { return !log.Expired(tip) })
	}
	var found string
	if keptAt(repaired + 6*time.Minute) {
		found = "batches are still there three minutes after they were due"
	}
	known.Issue(t, found)
	if keptAt(repaired + 30*time.Minute) {
		t.Error("sealing has not caught up in half an hour")
	}
}
