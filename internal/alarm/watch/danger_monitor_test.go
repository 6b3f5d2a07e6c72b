package watch

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/parttest"
)

// With the race detector, this shows that the judge shares nothing which the process changes.
func TestTheJudgeWorksWhileEverythingElseChanges(t *testing.T) {
	v := newLevee(t, weather{kPa: level(101), late: 0.3, lost: 0.1}, 1, 3)
	var judging sync.WaitGroup
	for second := range 240 {
		for _, sub := range v.Layout.OwnedSubregions() {
			v.watcher.WatchDanger(sub.Index, second)
		}
		if work, _ := v.watcher.JudgeDanger(); work != nil {
			judging.Go(work)
		}
		v.second()
		for _, sub := range v.Layout.OwnedSubregions() {
			v.watcher.WatchAudible(sub.Index)
			v.watcher.WatchSilence(sub.Index)
		}
		switch second % 40 {
		case 7:
			v.Office.Raise(v.Sub, alarm.Finding{Kind: api.Disk, Cause: fmt.Sprint(second)})
		case 17:
			v.Ledger.Revoke(revision.Revocation{Sensor: roster.SensorID(second), First: v.Plan.PeriodAt(v.Now())})
		case 27:
			v.editRules(floodRule(fmt.Sprint(second), api.LevelAction))
			v.watcher.Rules()
		case 37:
			v.Ledger.Checkpoint(v.Now())
			v.Ledger.Expire(v.Now().Add(-3 * time.Minute))
		}
		judging.Wait()
	}
	if v.dangerAsks() == 0 {
		t.Error("the flood has not asked")
	}
}

func TestFindingsThatAnotherReplicaOvertakesAreNotFiled(t *testing.T) {
	r, twin := newFloodRig(t), newFloodRig(t)
	r.water(21)
	twin.water(21)
	r.watcher.WatchDanger(r.Sub.Index, 0)
	work, _ := r.watcher.JudgeDanger()
	work()
	r.Sub.Alarms.Add(*twin.look())
	if parttest.Finish(r.watcher.JudgeDanger); len(r.Records()) > 0 || r.dangerAsks() != 1 {
		t.Errorf("it has filed %+v", r.Records())
	}
}

func TestALogThatKeepsChangingCannotKeepAFloodFromItsAlarm(t *testing.T) {
	r := newFloodRig(t)
	r.water(21)
	r.watcher.WatchDanger(r.Sub.Index, 0)
	for i := range mostOvertaken + 2 {
		if work, _ := r.watcher.JudgeDanger(); work != nil {
			work()
		}
		r.Office.Raise(r.Sub, alarm.Finding{Kind: api.Disk, Cause: fmt.Sprint(i)})
	}
	if r.standing("high") == nil {
		t.Error("there is no alarm")
	}
}

func TestAJudgeThatFallsBehindMissesNoTurn(t *testing.T) {
	r := newFloodRig(t)
	for turn := 1; turn <= 7; turn++ {
		r.After(time.Second)
		r.watcher.WatchDanger(r.Sub.Index, turn)
	}
	waiting := r.watcher.danger.waiting
	if len(waiting) != 1 || waiting[0].present != r.Now() || !waiting[0].turns.include(5, 0) || waiting[0].turns.include(8, 0) {
		t.Errorf("these wait: %+v", waiting)
	}
}

// Each second, something more comes for the periods that have fallen due. Only one of those readings is news.
func TestLateReadingsInAWideFloodAreJudgedSeldomAndHideNothing(t *testing.T) {
	const subregions = 100
	r := newRig(t, func(c *roster.Config) {
		c.Reach, c.Sensors, c.Danger = 0, slices.Repeat([]int{10}, subregions), []api.Rule{floodRule("high", api.LevelAction)}
	})
	looks := 0
	flood := func(lasts time.Duration) {
		for range lasts / time.Second {
			r.After(time.Second)
			now := r.Plan.PeriodAt(r.Now())
			for _, sub := range r.Layout.OwnedSubregions() {
				rep := parttest.Reading(roster.SensorID(10*sub.Index+1), now-1)
				rep.Value = 1000
				r.Ledger.Enter([]ledger.Verified{{Report: rep}})
				r.Ledger.List(ledger.Arrived, sub.Index, now-8, now)
				r.watcher.WatchDanger(sub.Index, 0)
			}
			parttest.Finish(func() (func(), bool) {
				aside, more := r.watcher.JudgeDanger()
				if k := r.watcher.danger.looking; k != nil && k.subregion == 2 {
					looks++
				}
				return aside, more
			})
		}
	}
	flood(100 * time.Second)
	looks = 0
	// Nine periods fall due in that time.
	if flood(2 * restInFloodAtMost); looks > 9+4 {
		t.Errorf("a subregion has had %d looks", looks)
	}
	r.logReadings(r.Plan.PeriodAt(r.Now().Add(-3*time.Minute)), 3000, 23, 25, 27)
	flood(restInFloodAtMost + recordsSoonest + time.Second)
	if r.asksWithPeak(3000) == 0 {
		t.Error("the late growth has not asked")
	}
}

func TestAJudgeThatDoesNotReturnRaisesAnAlarmUntilItDoes(t *testing.T) {
	r := newFloodRig(t)
	stands := func(turn int) bool {
		r.After(time.Second)
		r.watcher.WatchDanger(2, turn)
		r.watcher.WatchJudge()
		e := r.Layout.Keeper().Alarms.Latest(api.ControlDown)
		return e != nil && e.Open()
	}
	for turn := range stalledAfter + 10 {
		if stands(turn) != (turn >= stalledAfter) {
			t.Fatalf("after %d heartbeats, the alarm is wrong", turn)
		}
	}
	if parttest.Finish(r.watcher.JudgeDanger); stands(stalledAfter + 10) {
		t.Error("it still stands")
	}
}
