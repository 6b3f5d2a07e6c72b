package sim_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/levee/internal/run/sim"
)

// Now and then a leader's word straggles. A follower then turns to its own links, though others come before it.
func TestAFollowerThatPassesOverASlowLeaderCallsNoHealthyNodeDown(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	s := tellWith(t, small(t, `
deployment: {replicas: 8, sites: {between: {round_trip: 160ms}}}`), sim.Options{Stragglers: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
	s.runUntil(30 * time.Second)
	log.Reset()
	s.runUntil(5 * time.Minute)
	if n := strings.Count(log.String(), "storage node is not answering"); n > 0 {
		t.Errorf("a healthy node is given up %d times", n)
	}
}
