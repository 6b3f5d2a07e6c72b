package watch

import (
	"testing"

	"example.com/levee/internal/node/availability"
)

func TestAClaimOfAMomentLeavesASubregionWellAndAudible(t *testing.T) {
	r := newRig(t)
	r.facts.Storage = availability.LogUnread
	r.watcher.WatchNode(r.Sub)
	r.watcher.WatchAudible(r.Sub)
	if state := r.watcher.states.Of(r.Sub); !state.health.well || !state.audibility.well {
		t.Errorf("well %v, audible %v", state.health.well, state.audibility.well)
	}
}
