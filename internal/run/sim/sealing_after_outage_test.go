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

// keptAfterOutage returns a test of whether the batches of the first minute after an outage of two hours are still there, so long after the repair.
func keptAfterOutage(t *testing.T) func(time.Duration) bool {
	t.Helper()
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
	return func(after time.Duration) bool {
		log := logAt(repaired + after)
		return slices.ContainsFunc(written, func(tip signedlog.Head) bool { return !log.Expired(tip) })
	}
}

// The sensors' backlog adds to the oldest intervals for a quarter of an hour, and a round is due every 30 s.
func TestSealingReachesTheNewestIntervalsWhileABacklogAddsToTheOldest(t *testing.T) {
	t.Parallel()
	if keptAfterOutage(t)(10 * time.Minute) {
		t.Error("batches are still there ten minutes after the repair")
	}
}

// With so short a seal_after each period is a segment, and each takes two round trips.
func TestKnownIssueSealingIsLateAfterALongOutageWithAShortSealAfter(t *testing.T) {
	t.Parallel()
	keptAt := keptAfterOutage(t)
	var found string
	if keptAt(6 * time.Minute) {
		found = "batches are still there three minutes after they were due"
	}
	known.Issue(t, found)
	if keptAt(30 * time.Minute) {
		t.Error("sealing has not caught up in half an hour")
	}
}
