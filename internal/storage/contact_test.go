package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestNoOneClockMakesANodeRefuseAReport(t *testing.T) {
	r := newRig(t)
	r.tell(message.Message{Probe: &message.Probe{Now: r.now.Add(-5 * time.Hour)}})
	if r.log(r.reading(self, 0)) == nil {
		t.Error("it refused a report on a slow control process's word")
	}
}

func TestAStepBackMayHideAPause(t *testing.T) {
	r := newRig(t)
	r.confirm(r.log(r.reading(self, 0)))
	r.well()
	if trouble := r.status().Trouble; trouble != message.Well {
		t.Fatalf("before the step its trouble is %v", trouble)
	}
	r.now = r.now.Add(-time.Hour)
	if r.status().Trouble == message.Well {
		t.Error("it still trusts contacts of unknown age")
	}
}

// well has the radio work both ways.
func (r *rig) well() {
	r.wait(0)
	r.node.Hear(r.now, nil)
	r.node.Reached(r.now)
}

// until returns how long the node takes to have some trouble, while keep is called at each step.
func (r *rig) until(trouble message.Trouble, keep func()) time.Duration {
	began := r.now
	for r.status().Trouble != trouble && r.now.Sub(began) < time.Minute {
		r.wait(100 * time.Millisecond)
		keep()
	}
	return r.now.Sub(began)
}

func TestACutFromTheRadioShowsInEitherDirection(t *testing.T) {
	hear, reach := func(r *rig) { r.node.Hear(r.now, nil) }, func(r *rig) { r.node.Reached(r.now) }
	for name, tc := range map[string]struct {
		sensors int
		keep    func(*rig)
		within  time.Duration
	}{
		"it cannot send":             {200, hear, 2500 * time.Millisecond},
		"it hears no report":         {200, reach, 9 * time.Second},
		"the sparsest that is dense": {40, hear, 2500 * time.Millisecond},
		"sparse, and it cannot send": {20, hear, 2500 * time.Millisecond},
	} {
		r, hails := newRig(t), []roster.Time{}
		r.plan.Sensors[self], r.hail = tc.sensors, func() { hails = append(hails, r.now) }
		r.restart()
		r.well()
		hails = nil
		if took := r.until(message.RadioQuiet, func() { tc.keep(r) }); took != tc.within {
			t.Errorf("%s: it shows after %v", name, took)
		}
		before := len(hails)
		r.wait(10 * time.Second)
		if reached := name == "it hears no report"; reached != (before == 0) || before > 7 || !reached && (before < 6 || len(hails)-before > 11) {
			t.Errorf("%s: it hails %d times before, and %d in all", name, before, len(hails))
		}
	}
}

func TestWhatTheRadioHasHeldMovesNoDeadline(t *testing.T) {
	const held = 200 * time.Millisecond
	r := newRig(t)
	r.hail = func() {}
	r.restart()
	r.node.Held = func() time.Duration { return held }
	r.well()
	if took := r.until(message.RadioQuiet, func() { r.node.Hear(r.now, nil) }); took != roster.ContactLimit-held {
		t.Errorf("a cut shows %v after the node was given the last link ack", took)
	}
	r.node.Hear(r.now, r.seal(r.reading(self, 0)))
	if early, due := r.wait(roster.BatchWait-2*held), r.wait(held); len(early) != 0 || len(due) != 1 {
		t.Errorf("%d batches went early, and %d by the report's time", len(early), len(due))
	}
}

func TestWhatWaitedWhileTheNodeWasHeldUpShowsNoContact(t *testing.T) {
	r := newRig(t)
	r.hail = func() {}
	r.restart()
	r.well()
	r.now = r.now.Add(5 * time.Second)
	r.node.Reached(r.now)
	stale := r.status().Trouble
	r.now = r.now.Add(300 * time.Millisecond)
	r.node.Reached(r.now)
	if fresh := r.status().Trouble; stale != message.RadioQuiet || fresh == message.RadioQuiet {
		t.Errorf("its trouble is %v, and then %v", stale, fresh)
	}
}

func TestANodeHasNoBackupFromEightSecondsAfterABatchUntilOneIsConfirmed(t *testing.T) {
	r := newRig(t)
	r.confirm(r.log(r.reading(self, 0)))
	if r.well(); r.until(message.NoBackup, r.well) < time.Minute {
		t.Error("it is in trouble with nothing to confirm")
	}
	b := r.log(r.reading(self, 1))
	r.sync()
	r.tell(stored(1, b)) // no backup of this node
	if took := r.until(message.NoBackup, r.well); took <= 8*time.Second || took > 8100*time.Millisecond {
		t.Errorf("it shows after %v", took)
	}
	r.wait(time.Minute)
	b = r.log(r.reading(self, 2))
	r.sync()
	r.well()
	before := r.status().Trouble
	if r.tell(stored(4, b)); before != message.NoBackup || r.status().Trouble != message.Well {
		t.Errorf("its trouble is %v, and then %v", before, r.status().Trouble)
	}
}

func TestAJumpOfItsClockDoesNotLeaveANodeWithoutABackup(t *testing.T) {
	for _, jump := range []time.Duration{time.Hour, -time.Hour} {
		r := newRig(t)
		r.log(r.reading(self, 0))
		r.sync()
		step := func() message.Trouble {
			r.now = r.now.Add(jump)
			r.node.Tick(r.now)
			r.wait(300 * time.Millisecond)
			r.well()
			return r.status().Trouble
		}
		if trouble := step(); trouble != message.Well {
			t.Errorf("after a jump of %v its trouble is %v", jump, trouble)
		}
		for range 20 {
			step()
		}
		if trouble := step(); trouble != message.NoBackup {
			t.Errorf("jumps of %v hide that it has no backup: its trouble is %v", jump, trouble)
		}
	}
}

func TestOnlyAControlClockThatIsKnownCanRefuseAReport(t *testing.T) {
	r := newRig(t)
	ahead := r.reading(self, 0)
	ahead.Period += 1000
	if r.log(ahead) == nil {
		t.Error("it refuses a report by its own clock alone")
	}
}

// Where sensors are few, the chain can break on both sides of a node and leave it one neighbour.
func TestANodeThatReachesOneSensorWaitsAPeriodForItsReport(t *testing.T) {
	r := newRig(t)
	r.plan.Sensors[self], r.hail = 50, func() {}
	r.restart()
	r.well()
	if took := r.until(message.RadioQuiet, func() { r.node.Reached(r.now) }); took != r.plan.Period+9*time.Second {
		t.Errorf("it says that it reaches no sensor after %v", took)
	}
}
