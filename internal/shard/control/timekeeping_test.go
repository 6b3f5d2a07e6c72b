package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/clock"
)

func TestOnlyAClockThatIsInStepMayAnswerAndAWrongOneAlarms(t *testing.T) {
	r := newRig(t)
	alarmed := func() bool {
		r.watcher.WatchClock()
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
			for _, node := range r.layout.nodes {
				r.links.compareClock(node, 0, 0)
			}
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
	r.office.Raise(r.sub.view, alarm.Finding{Kind: api.Disk})
	r.office.Raise(r.sub.view, alarm.Finding{Kind: api.Silence})
	r.after(time.Hour)
	closed := r.now()
	r.office.End(r.sub.view, api.Disk, "")
	if r.clock.start(closed.Add(time.Hour), r.Plan, r.ledger, &r.layout); r.now() != closed+1 {
		t.Errorf("it begins %v after", r.now().Sub(closed))
	}
}

func TestALeapOfTheClockShortensNoWait(t *testing.T) {
	for _, leap := range []time.Duration{time.Hour, -time.Hour} {
		r, over := newRig(t), 0
		r.auditor.Audit(r.sub.view)
		inquiry := r.onlyAsked()
		r.Begin(r.now(), r.pressure(50, 50), func() { over++ })
		wall, before := r.now().Add(leap), r.steady()
		r.Tick(wall)
		for _, node := range []int{0, 4} {
			r.links.compareClock(r.layout.node(node), 0, wall)
		}
		r.Tick(wall.Add(r.Plan.Deadline / 2))
		if r.reply(inquiry, r.statement(inquiry)); r.auditor.Audited(r.sub.view) == 0 {
			over++ // it has given the inquiry up
		}
		if over > 0 || r.steady().Sub(before).Round(ms) != r.Plan.Deadline/2 {
			t.Errorf("after a leap of %v, %d waits are over, and %v has passed", leap, over, r.steady().Sub(before))
		}
	}
}

// Probes are paced by the time for timeouts, so queries would wait for as long as that stood still.
func TestProbesGoOnAfterASmallStepBackOfTheClock(t *testing.T) {
	r := newRig(t)
	wall := r.now().Add(-clock.Tolerance * 3 / 4)
	for i := range 200 {
		released := false
		r.sent, wall = nil, wall.Add(5*ms)
		r.Begin(wall, r.pressure(50, 50), func() { released = true })
		for _, m := range r.sent {
			r.Receive(wall, message.StorageAddr(m.to), new(r.statusFor(m.Probe, message.Status{Whole: true})))
		}
		if !released && i > 0 {
			t.Fatalf("query %d waits", i)
		}
	}
}
