package sim_test

import (
	"testing"
	"time"

	"example.com/levee/api"
)

// The leader is charged for the junk that each other follower lets in, and one on a new disk lets in more.
func TestACheatsDebtDoesNotKeepItsReplacementUnavailable(t *testing.T) {
	t.Parallel()
	w := watch(t, `
layout: {subregions: 3, sensors: 30, length: 100}
deployment: {shard_size: 1, replicas: 3}
attackers: [{kind: swamp, subregions: 0, at: 90s, for: 150s}]
faults: [{what: wipe, who: storage 0, at: 240s, for: 1s}, {what: wipe, who: control 3, at: 200s, for: 1s}, {what: wipe, who: control 4, at: 215s, for: 1s}]`)
	for at := 5 * time.Minute; at < 7*time.Minute; at += 5 * time.Second {
		if a := w.ask(at, 0); a.Label == api.Unavailable {
			t.Fatalf("at %v it says %+v", at, a.Subregions)
		}
	}
}
