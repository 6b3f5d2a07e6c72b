package watch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

func (r *rig) listed(d ledger.Docket, s int, first, last roster.Period) bool {
	_, _, found := r.Ledger.Listed(d, s, first, last)
	return found
}

func TestBacklogsShareABudgetAndNoneStarves(t *testing.T) {
	const looks, periods = 30, 61 // of each backlog, and of each look
	for _, waiting := range []int{1, 7, 20, 21, 200} {
		r := newRig(t, func(c *roster.Config) { c.Sensors = slices.Repeat([]int{10}, 200) })
		r.After(10 * time.Hour)
		for s := range waiting {
			r.Ledger.List(ledger.Arrived, s*(200/waiting), 0, looks*periods-1)
		}
		for range 2 {
			r.After(recordsSoonest)
			for _, sub := range r.Layout.OwnedSubregions() {
				r.watcher.WatchDanger(sub.Index, 0)
			}
		}
		for range 10 {
			taken := 0
			for aside, _ := r.watcher.JudgeDanger(); aside != nil; aside, _ = r.watcher.JudgeDanger() {
				aside()
				taken++
			}
			if r.After(rationEvery); taken > looksEachRation {
				t.Errorf("%d backlogs take %d looks of one ration", waiting, taken)
			}
		}
		for s := range waiting {
			if r.listed(ledger.Arrived, s*(200/waiting), 0, 0) {
				t.Errorf("of %d backlogs, number %d has had no look in ten rations", waiting, s)
			}
		}
	}
}

// tryLate has period 10 tried, with one reading of a value, and concludes nothing.
func (r *rig) tryLate(value roster.Value) {
	r.lookFor(time.Minute)
	r.logReadings(10, value, 21)
	for range 2 {
		r.After(recordsSoonest)
		r.watcher.WatchDanger(r.Sub.Index, 0)
	}
	for r.listed(ledger.Arrived, 2, 10, 10) {
		aside, _ := r.watcher.JudgeDanger()
		aside()
	}
}

func TestALookThatARestartBreaksOffIsTakenAgain(t *testing.T) {
	r := newFloodRig(t)
	r.tryLate(1000)
	r.watcher.WatchDanger(r.Sub.Index, 0)
	if r.stopAndStart(); len(r.Records()) > 0 || len(r.lookFor(10*time.Second)) != 1 {
		t.Errorf("it has filed %+v", r.Records())
	}
}

func TestAReadingThatArrivesDuringALookIsJudgedToo(t *testing.T) {
	r := newFloodRig(t)
	r.tryLate(500)
	r.logReadings(10, 1000, 23)
	if alarms := r.lookFor(time.Minute); len(alarms) != 1 || r.listed(ledger.Partial, 2, 0, 10) {
		t.Errorf("the alarms are %+v", alarms)
	}
}

func TestWhatAnotherReplicaAsksDuringALookIsNotAskedAgain(t *testing.T) {
	r, twin := newFloodRig(t), newFloodRig(t)
	r.tryLate(1000)
	twin.tryLate(1000)
	parttest.Finish(twin.watcher.JudgeDanger)
	r.After(time.Millisecond)
	for _, filed := range twin.Records() {
		r.Sub.Alarms.Add(*filed.Event)
	}
	if parttest.Finish(r.watcher.JudgeDanger); len(twin.Records()) != 1 || len(r.Records()) != 0 {
		t.Errorf("they have filed %+v and %+v", twin.Records(), r.Records())
	}
}

func TestAlarmsThatKeepChangingCannotKeepALookFromItsEnd(t *testing.T) {
	r := newFloodRig(t)
	r.tryLate(1000)
	for i := range mostOvertaken + 1 {
		r.Office.Raise(r.Sub, alarm.Finding{Kind: api.Disk, Cause: fmt.Sprint(i)})
		if aside, _ := r.watcher.JudgeDanger(); aside != nil {
			aside()
		}
	}
	if r.Sub.Alarms.Latest(alarm.LateDanger) == nil {
		t.Error("there is no alarm")
	}
}

func TestWhatALookDoesWithoutTheLockLeavesTheCensusAlone(t *testing.T) {
	r := newFloodRig(t)
	r.lookFor(time.Minute)
	r.logReadings(10, 1000, 21)
	for range 2 {
		r.After(recordsSoonest)
		r.watcher.WatchDanger(r.Sub.Index, 0)
	}
	for r.listed(ledger.Arrived, 2, 10, 10) {
		aside, _ := r.watcher.JudgeDanger()
		clear(r.watcher.census.counts)
		if aside(); len(r.watcher.census.counts) > 0 {
			t.Fatal("it has counted sensors")
		}
	}
	if parttest.Finish(r.watcher.JudgeDanger); len(r.Records()) != 1 {
		t.Errorf("it has filed %+v", r.Records())
	}
}
