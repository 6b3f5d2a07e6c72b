package storage_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// The link is ordered, so a lost packet holds up all behind it until it is sent again.
func TestASlowLossyLinkIsNoCutFromTheBackups(t *testing.T) {
	const trip, resend, loss, step = 600 * time.Millisecond, 900 * time.Millisecond, 0.06, 50 * time.Millisecond
	type pong struct {
		due, ping roster.Time
	}
	r, dice := newRig(t), rand.New(rand.NewPCG(1, 2))
	links := map[message.Addr][]pong{}
	run := func(d time.Duration, cut bool) (troubled int) {
		for end := r.now.Add(d); r.now < end; {
			r.sent = nil
			r.node.Hear(r.now, nil) // the radio is well
			r.wait(step, center)
			for _, s := range r.sent {
				due := r.now.Add(trip)
				for wait := resend; dice.Float64() < loss; wait *= 2 {
					due = due.Add(wait)
				}
				if s.Ping != 0 && !cut {
					links[s.to] = append(links[s.to], pong{due, s.Ping})
				}
			}
			for backup, queue := range links {
				for ; len(queue) > 0 && queue[0].due <= r.now; queue = queue[1:] {
					r.tell(backup, message.Message{Pong: queue[0].ping})
				}
				links[backup] = queue
			}
			if r.status().Trouble != message.Well {
				troubled++
			}
		}
		return troubled
	}
	run(5*time.Second, false)
	if troubled := run(time.Hour, false); troubled*1000 > int(time.Hour/step) {
		t.Errorf("it was in trouble for %v of an hour", time.Duration(troubled)*step)
	}
	run(3*time.Second+2*trip, true)
	r.tell(store(2), message.Message{Pong: r.now.Add(time.Hour)})
	if trouble := r.status().Trouble; trouble != message.NoBackup {
		t.Errorf("after the cut its trouble is %v", trouble)
	}
}

func TestNoOneClockMakesANodeRefuseAReport(t *testing.T) {
	r := newRig(t)
	r.tell(center, message.Message{Probe: &message.Probe{Now: r.now.Add(-5 * time.Hour)}})
	if r.log(r.reading(self, 0)) == nil {
		t.Error("it refused a report on a slow control process's word")
	}
}

func TestAStepBackMayHideAPause(t *testing.T) {
	r := newRig(t)
	r.confirm(r.log(r.reading(self, 0)))
	if trouble := r.status().Trouble; trouble != message.Well {
		t.Fatalf("before the step its trouble is %v", trouble)
	}
	r.now = r.now.Add(-time.Hour)
	if r.status().Trouble == message.Well {
		t.Error("it still trusts contacts of unknown age")
	}
}

// well has a backup answer a ping, and the radio work both ways.
func (r *rig) well() {
	r.wait(0, center)
	for _, s := range r.sent {
		if s.Ping != 0 {
			r.tell(s.to, message.Message{Pong: s.Ping})
		}
	}
	r.sent = nil
	r.node.Hear(r.now, nil)
	r.node.Reached(r.now)
}

// until returns how long the node takes to have some trouble, while keep is called at each step.
func (r *rig) until(trouble message.Trouble, keep func()) time.Duration {
	began := r.now
	for r.status().Trouble != trouble && r.now.Sub(began) < time.Minute {
		r.wait(100*time.Millisecond, center)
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
		"the sparsest that is dense": {80, hear, 2500 * time.Millisecond},
		"sparse, and it cannot send": {79, hear, 9 * time.Second},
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
		r.wait(10*time.Second, center)
		if reached := name == "it hears no report"; reached != (before == 0) || before > 7 || !reached && (before < 6 || len(hails)-before > 11) {
			t.Errorf("%s: it hails %d times before, and %d in all", name, before, len(hails))
		}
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

func TestACutFromTheBackupsShowsWithinTheLimitAndTheirQuickestTrip(t *testing.T) {
	r := newRig(t)
	hear := func() { r.node.Hear(r.now, nil) }
	var pinged roster.Time
	for _, trip := range []time.Duration{300 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		for r.sent = nil; r.count(func(s sent) bool { return s.Ping != 0 }) == 0; hear() {
			r.wait(100*time.Millisecond, center)
		}
		pinged = r.sent[0].Ping
		r.wait(pinged.Add(trip).Sub(r.now), center)
		r.tell(store(2), message.Message{Pong: pinged})
	}
	r.sent = nil
	r.tell(center, message.Message{Pong: pinged.Add(time.Second)})
	r.tell(store(4), message.Message{Pong: -1})
	r.until(message.NoBackup, hear)
	if took, pings := r.now.Sub(pinged), r.count(func(s sent) bool { return s.Ping != 0 }); took < 3*time.Second || took > 3100*time.Millisecond || pings > 2*5 {
		t.Errorf("it shows after %v and %d pings", took, pings)
	}
}

func TestOnlyAPartnersPingIsAnsweredAndOnlyABackupsPongCounts(t *testing.T) {
	r := newRig(t)
	if replies := r.tell(store(2), message.Message{Ping: 5}); len(replies) != 1 || replies[0].Pong != 5 || len(r.tell(center, message.Message{Ping: 5})) > 0 {
		t.Errorf("it answers %+v", replies)
	}
	// Storage 2 backs up 0, but is backed up by 1 and 3.
	r.become(2)
	r.node.Hear(r.now, nil)
	r.wait(0, center)
	r.tell(store(0), message.Message{Pong: r.now})
	r.tell(message.Addr{Role: message.Control, Index: 1}, message.Message{Pong: r.now})
	if trouble := r.status().Trouble; trouble != message.NoBackup {
		t.Errorf("its trouble is %v", trouble)
	}
}

func TestABatchThatIsOnItsWayIsNoTrouble(t *testing.T) {
	r := newRig(t)
	r.log(r.reading(self, 0))
	for range 70 {
		r.wait(100*time.Millisecond, center)
		r.well()
	}
	if trouble := r.status().Trouble; trouble != message.Well {
		t.Errorf("its trouble is %v", trouble)
	}
}

func TestOnlyAControlClockThatIsKnownCanRefuseAReport(t *testing.T) {
	r := newRig(t)
	ahead := r.reading(self, 0)
	ahead.Period += 1000
	if r.probe(center, 0, 0); r.log(ahead) == nil {
		t.Error("it refuses a report by its own clock alone")
	}
}

// Its reply names no holdings, so it must not stand in for one that would.
func TestOnlyAProbeThatCanLearnNothingIsAnsweredAsUnchanged(t *testing.T) {
	r := newRig(t)
	r.wait(0, center)
	s := r.status()
	for name, tc := range map[string]struct {
		from  message.Addr
		probe message.Probe
		ok    bool
	}{
		"nothing has changed":     {center, message.Probe{Incarnation: s.Incarnation, Version: s.Version}, true},
		"another start's version": {center, message.Probe{Incarnation: s.Incarnation + 1, Version: s.Version}, false},
		"a stranger":              {otherCenter, message.Probe{Incarnation: s.Incarnation, Version: s.Version}, false},
	} {
		if _, ok := r.node.AnswerUnchanged(r.now, tc.from, tc.probe); ok != tc.ok {
			t.Errorf("%s: answered is %v", name, ok)
		}
	}
	for range 100 {
		r.wait(100*time.Millisecond, center)
		r.node.Hear(r.now, nil)
		r.node.AnswerUnchanged(r.now, center, message.Probe{Incarnation: s.Incarnation, Version: s.Version})
	}
	if r.node.Hear(r.now, r.seal(r.reading(self, 0))); len(r.wait(time.Second, center)) != 1 {
		t.Error("a follower that probes only so gets no batches")
	}
}
