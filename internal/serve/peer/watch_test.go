package peer

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

func TestAShardWatchesThroughDeadOnesToTheNextThatLives(t *testing.T) {
	s := watchOf(t, 2, 4)
	for _, c := range []int{6, 7, 0, 1, 2} {
		s.Peers.States.states[c].State = api.ControlIsDown
	}
	if got := [3]bool{s.unwatchedUpTo(3), s.unwatchedUpTo(0), s.unwatchedUpTo(1)}; got != [3]bool{true, true, false} {
		t.Errorf("it answers for the next three shards: %v", got)
	}
}

func TestAShardWatchesAnotherUntilAReplicaOfThatHasLongBeenReady(t *testing.T) {
	s := watchOf(t, 0, 2)
	longAgo, later := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	s.Peers.States.Note(api.Control{Control: 2, State: api.ControlIsDown}, longAgo)
	for i, step := range []struct {
		twin    api.ControlState
		at      time.Time
		watched bool
	}{
		{api.ControlUp, later, false},
		{api.ControlNotReady, longAgo, true},
		{api.ControlUp, longAgo, false},
		{api.ControlIsDown, longAgo, true},
		{api.ControlUp, later, true},
	} {
		if s.Peers.States.Note(api.Control{Control: 3, State: step.twin}, step.at); s.unwatchedUpTo(1) != step.watched {
			t.Errorf("step %d: watched is not %v", i, step.watched)
		}
	}
}

// watchOf returns the watch of a shard's first process, in a network of shards of two subregions.
func watchOf(t *testing.T, shard, shards int) *Watch {
	config := roster.DefaultConfig(roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)), 2*shards)
	config.ShardSize = 2
	plan, err := roster.NewPlan(config)
	if err != nil {
		t.Fatal(err)
	}
	return &Watch{Peers: New(Options{Plan: plan, Index: plan.ReplicasOf(shard)[0], Shard: shard})}
}
