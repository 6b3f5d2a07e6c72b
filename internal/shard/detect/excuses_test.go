package detect

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// feignTrouble has the primary drop the first sending of each alarming reading for a time, while it seems unwell.
func (l *levee) feignTrouble(d time.Duration) {
	l.unwell, l.drops = true, func(_ roster.SensorID, r *report.Report) bool { return r.Attempt == 0 && r.Alarming(l.plan) }
	l.run(d)
	l.unwell, l.drops = false, nil
}

// leaveToNeighbour has the primary in trouble for a moment, and from then on leave some readings to its neighbour.
func (l *levee) leaveToNeighbour(left func(*report.Report) bool) {
	l.run(time.Minute)
	l.unwell = true
	l.run(15 * time.Second)
	l.unwell = false
	l.deliver = func(r *report.Report) {
		logger := watched
		if left(r) {
			logger++
		}
		l.detector.Report(l.now, logger, r, nil, nil)
	}
}

// No one spell has drops enough.
func TestDropsAroundFeignedTroubleAddUpAcrossControlRestarts(t *testing.T) {
	l := newLevee(t, 60)
	l.run(time.Minute)
	for range 9 {
		l.feignTrouble(20 * time.Second)
		l.run(time.Minute)
		l.restart(t)
		l.run(time.Minute)
	}
	if !l.excused {
		t.Errorf("%d drops went unnoticed", l.dropped)
	}
}

func TestControlRestartsDoNotKeepARefusersExcuseAlive(t *testing.T) {
	l := newLevee(t, 52)
	l.alarming = 0.05
	l.leaveToNeighbour(func(r *report.Report) bool { return r.Alarming(l.plan) })
	for range 5 {
		l.run(3 * time.Minute)
		l.restart(t)
	}
	if !slices.Contains(l.named(), "storage 1") {
		t.Errorf("15 minutes later it has named %v", l.named())
	}
}

// The node gets a node-down alarm, but answers are not suspect.
func TestKnownIssueAPrimaryThatDropsOnlyAroundFeignedTroubleIsNeverNamed(t *testing.T) {
	l := newLevee(t, 61)
	for range 30 {
		l.run(50 * time.Second)
		l.feignTrouble(20 * time.Second)
	}
	var found string
	if !slices.Contains(l.named(), "storage 1") {
		found = fmt.Sprintf("nobody is named after %d drops", l.dropped)
		if !l.excused {
			t.Error("they were not even noticed")
		}
	}
	known.Issue(t, found)
}

// One ordinary reading in four minutes keeps its link in doubt. The sensors' notes, which can still name it, do not reach it here.
func TestKnownIssueARefuserThatLeavesAnOrdinaryReadingBehindKeepsItsExcuse(t *testing.T) {
	l, refused := newLevee(t, 52), 0
	l.leaveToNeighbour(func(r *report.Report) bool {
		if r.Alarming(l.plan) {
			refused++
			return true
		}
		return r.Sensor <= first+1 && l.plan.Kind(r.Sensor) != roster.Pressure && r.Period%8 == 0
	})
	var found string
	if l.run(30 * time.Minute); !slices.Contains(l.named(), "storage 1") {
		found = fmt.Sprintf("nobody is named after %d refusals", refused)
	}
	known.Issue(t, found)
}

// The allowance of false alarms is for the whole network, so each of 5,000 subregions has a 25th of the usual share.
func TestKnownIssueAShortAttackGoesUnnoticedOnALongerLevee(t *testing.T) {
	attack := func(subregions int) *levee {
		l := newLevee(t, 62)
		var err error
		if l.plan, err = roster.NewPlan(roster.DefaultConfig(l.plan.Start, subregions)); err != nil {
			t.Fatal(err)
		}
		l.restart(t)
		l.loss = 0.02
		l.run(3 * time.Minute)
		l.dropEverywhere(0.2)
		return l
	}
	usual, long := attack(fullNetwork), attack(25*fullNetwork)
	for len(usual.alarms()) == 0 {
		if usual.dropped > 100 {
			t.Fatal("no alarm at the usual length")
		}
		usual.run(time.Second)
		long.run(time.Second)
	}
	long.drops = nil
	var found string
	if long.run(5 * time.Minute); len(long.alarms()) == 0 {
		found = fmt.Sprintf("%d drops raise no alarm, where %d do at the usual length", long.dropped, usual.dropped)
	}
	known.Issue(t, found)
}
