package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/clock"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestOnlyAClockThatIsInStepMayAnswerAndAWrongOneAlarms(t *testing.T) {
	r := newRig(t)
	alarmed := func() bool {
		r.watcher.watchClock()
		return r.layout.keeper().alarms.Standing(api.Clock, "control 0") != nil
	}
	for i, step := range []struct {
		set     func()
		verdict clock.Verdict
		by      time.Duration
		alarmed bool
	}{
		{func() { r.doubtClock(r.now()) }, clock.Unchecked, 0, false},
		{func() { r.setClock(r.now(), time.Hour); r.startup.ready.Store(false) }, clock.Slow, -time.Hour, false},
		{func() { r.startup.ready.Store(true) }, clock.Slow, -time.Hour, true},
		{func() { r.doubtClock(r.now().Add(time.Minute)) }, clock.Unchecked, 0, true},
		{func() { r.after(time.Minute) }, clock.InStep, 0, false},
		{func() { r.doubtClock(r.now()); r.clock.Compare(0, r.now(), 0) }, clock.Unchecked, 0, false},
	} {
		step.set()
		verdict, by := r.Clock(r.now())
		if verdict != step.verdict || by != step.by || r.MayAnswer(r.now()) != (verdict == clock.InStep) || alarmed() != step.alarmed {
			t.Errorf("step %d: it is %v by %v, and alarms: %v", i, verdict, by, alarmed())
		}
	}
	if verdict, _ := r.Clock(0); verdict == clock.InStep {
		t.Error("a clock that has lost its date is in step")
	}
}

func TestQueriesLearnAtOnceThatTheClockIsInDoubt(t *testing.T) {
	for name, doubt := range map[string]func(*rig){
		"it jumps and comes back": func(r *rig) { r.Synced(r.now().Add(time.Hour), 0) },
		"storage disagrees": func(r *rig) {
			r.clock.learn(func() {
				for node := range r.layout.nodes {
					r.clock.Compare(node, r.now(), 0)
				}
			})
		},
	} {
		r := newRig(t)
		wall := r.now()
		// A clock that is in step says so without the lock.
		r.mu.Lock()
		before := r.MayAnswer(wall.Add(clock.Tolerance))
		r.mu.Unlock()
		if doubt(r); !before || r.MayAnswer(wall) {
			t.Errorf("%s: it may answer before: %v, and after: %v", name, before, r.MayAnswer(wall))
		}
	}
}

func TestAfterAJumpEveryNodeIsAskedTheTime(t *testing.T) {
	r, asked := newRig(t), map[int]bool{}
	r.Synced(r.now().Add(time.Hour), 0)
	for _, m := range r.sent {
		asked[m.to] = true
	}
	if len(asked) != len(r.layout.nodes) {
		t.Errorf("it asks %v", asked)
	}
}

func TestAStartBeginsAfterTheLastAlarmClosed(t *testing.T) {
	r := newRig(t)
	r.office.raise(r.sub, alarm.Finding{Kind: api.Disk})
	r.office.raise(r.sub, alarm.Finding{Kind: api.Silence})
	r.after(time.Hour)
	closed := r.now()
	r.office.end(r.sub, api.Disk, "")
	if r.clock.start(closed.Add(time.Hour), r.Plan, r.ledger, &r.layout); r.now() != closed+1 {
		t.Errorf("it begins %v after", r.now().Sub(closed))
	}
}

func TestALeapOfTheTimeShortensNoWait(t *testing.T) {
	const leap = time.Hour
	r := newRig(t)
	r.auditor.auditWindow(r.sub, r.now()-1, r.now(), auditRows, func([]signedlog.Scope) {})
	waits := map[string]*roster.Time{
		"an inquiry": &r.inquiries.open[r.onlyAsked().Inquiry.ID].deadline, "a holder": &r.sub.holders[0].behindSince,
		"the start": &r.startup.began, "the checkpoint": &r.schedule.checkpointAt,
	}
	for _, at := range waits {
		*at = r.now()
	}
	r.clock.learn(func() { r.after(leap) })
	for name, at := range waits {
		if *at != r.now() {
			t.Errorf("%s has lost %v", name, r.now().Sub(*at))
		}
	}
	r.links.deadline.next = roster.Never
	r.clock.learn(func() { r.after(leap) })
	if r.links.deadline.next != roster.Never || r.startup.halfReady != 0 {
		t.Error("a time that was not set has moved")
	}
}

func TestAnActionCountsFromNowUnlessItHasWaited(t *testing.T) {
	r := newRig(t)
	for waited, want := range map[time.Duration]time.Duration{promptWithin: 0, 2 * promptWithin: 2 * promptWithin} {
		if got := r.now().Sub(r.clock.given(api.Action{At: r.now().Add(-waited).Stamp()})); got != want {
			t.Errorf("after %v, it counts from %v ago", waited, got)
		}
	}
}
