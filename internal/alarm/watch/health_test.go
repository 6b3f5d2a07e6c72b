package watch

import (
	"testing"

	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/shard/view"
)

func TestAClaimOfAMomentLeavesASubregionWellAndAudible(t *testing.T) {
	r := newRig(t)
	r.facts.Storage = availability.LogUnread
	r.watcher.WatchNode(r.Sub.Index)
	r.watcher.WatchAudible(r.Sub.Index)
	if state := r.watcher.states.of(r.watcher.layout.Subregion(2)); !state.health.well || !state.audibility.well {
		t.Errorf("well %v, audible %v", state.health.well, state.audibility.well)
	}
}

func TestAClaimThatHasStoodMakesASubregionUnwellAndInaudible(t *testing.T) {
	r := newRig(t)
	for _, condition := range []availability.Reason{availability.Available, availability.LogUnread} {
		r.facts.Storage, r.condition = condition, condition
		r.After(view.Heartbeat)
		r.watcher.WatchNode(r.Sub.Index)
		r.watcher.WatchAudible(r.Sub.Index)
		if state, want := r.watcher.states.of(r.watcher.layout.Subregion(2)), condition == availability.Available; state.health.well != want || state.audibility.well != want {
			t.Errorf("with %q: well %v, audible %v", condition, state.health.well, state.audibility.well)
		}
	}
}
