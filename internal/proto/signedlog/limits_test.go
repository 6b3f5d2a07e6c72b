package signedlog

import (
	"iter"
	"slices"
	"testing"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

func TestPeersAreToldOfTheChainsThatMovedLast(t *testing.T) {
	a := open(t, disk.NewMemory())
	var heads []Head
	for inc := range Incarnation(recentChains + 1) {
		if _, all := a.Recent(); !all {
			t.Fatalf("%d chains are too many", inc)
		}
		heads = append(heads, a.Append(primary, inc+1, nil).Head)
	}
	a.Append(primary, 1, nil)
	heads[1] = a.Append(primary, 1, nil).Head
	if recent, all := a.Recent(); all || !slices.Equal(recent, heads[1:]) {
		t.Errorf("they are told of %v", recent)
	}
}

func TestEachChainHasOneHighestTip(t *testing.T) {
	v := Vector{{Incarnation: 1, Seq: 2}, {Incarnation: 1, Seq: 5}, {Incarnation: 2, Seq: 1}}
	if got := v.Highest(); !slices.Equal(got, v[1:]) {
		t.Errorf("got %v", got)
	}
}

func TestAWalkOverALogReachesItsLastRivalsAndMayStopAnywhere(t *testing.T) {
	a, _ := filled(t, 1)
	for period := range roster.Period(3) {
		a.Add(Sign(primary, Contents{Log: log, Parent: Head{Incarnation: 9}, Entries: entries(period + 1)}))
	}
	for _, walk := range []iter.Seq[*Batch]{a.After(Head{Incarnation: 9}), a.Touching(0, plan.PeriodStart(9)), a.Since(nil)} {
		next, stop := iter.Pull(walk)
		for range 3 {
			next()
		}
		stop()
		if all := slices.Collect(walk); len(all) != 4 {
			t.Errorf("it has %d batches", len(all))
		}
	}
}

func TestABatchSurvivesTheWire(t *testing.T) {
	a, _ := filled(t, 1)
	var got Batch
	if err := codec.Decode(codec.Encode(a.held(9, 1)), &got); err != nil || got.Head != a.Vector()[0] {
		t.Errorf("got %v: %v", got.Head, err)
	}
}
