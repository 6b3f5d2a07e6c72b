package control_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// sleep stops a process for a while, with its memory.
func (b *bench) sleep(who message.Addr, d time.Duration) {
	node := b.nodes[who]
	b.kill(who)
	b.run(d)
	b.nodes[who] = node
	b.connect(who)
}

func TestAWokenReplicaBlamesNoSensorsForALogThatItHasYetToRead(t *testing.T) {
	b := running(t)
	b.sleep(center(0), 5*time.Minute)
	q := b.above80(2)
	q.From, q.To = b.now.Add(-time.Minute), b.now.Add(-b.plan.Lag)
	b.kill(center(1))
	b.loseLog(3)
	for range 10 {
		b.run(time.Second)
		if a := b.askAt(0, q); a.Label != api.Unavailable {
			t.Fatalf("every reading has arrived, and it says %+v", a.Subregions)
		}
	}
	b.heal()
	b.run(3 * time.Second)
	b.expect(b.askAt(0, q), api.Complete, 0, 0)
}

func TestALongPauseGivesTheLogNextDoorAsLongToCome(t *testing.T) {
	const pause = 5 * time.Minute
	b := running(t)
	b.sleep(center(0), pause)
	q := b.above80(2)
	q.From, q.To = b.now.Add(-time.Minute), b.now.Add(-b.plan.Lag)
	b.kill(center(1))
	b.loseLog(3)
	woke := b.now
	for ; b.now.Sub(woke) < pause; b.run(5 * time.Second) {
		if a := b.askAt(0, q); a.Label != api.Unavailable {
			t.Fatalf("after %v every reading has arrived, and it says %+v", b.now.Sub(woke), a.Subregions)
		}
	}
	b.run(20 * time.Second)
	if a, near := b.askAt(0, q), b.control(0).UnreadNear(); a.Label == api.Unavailable || !slices.Contains(near, 2) {
		t.Errorf("when the log is overdue it says %+v, and would mark %v", a.Subregions, near)
	}
	b.heal()
	b.run(10 * time.Second)
	b.expect(b.askAt(0, q), api.Complete, 0, 0)
	if near := b.control(0).UnreadNear(); len(near) > 0 {
		t.Errorf("every log has been read, and it would mark %v", near)
	}
}

// loseLog keeps a subregion's log from control 0.
func (b *bench) loseLog(subregion int) {
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if log, ok := logIn(m); ok && to == center(0) && !log.Office && log.Subregion == subregion {
			return nil
		}
		return m
	}
}

func TestAReplicaBackFromACutBlamesNoSensorsForALogThatItHasYetToRead(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.cutOff(0, map[message.Role]bool{message.Storage: true, message.Control: true})
	b.run(5 * time.Minute)
	q := b.above80(2)
	q.From, q.To = b.now.Add(-time.Minute), b.now.Add(-b.plan.Lag)
	b.expect(b.askAt(1, q), api.Complete, 0, 0)
	b.heal()
	b.loseLog(3)
	for range 10 {
		b.run(time.Second)
		if a := b.askAt(0, q); a.Label != api.Unavailable {
			t.Fatalf("every reading has arrived, and it says %+v", a.Subregions)
		}
	}
	b.run(10 * time.Second)
	if a, near := b.askAt(0, q), b.control(0).UnreadNear(); a.Label == api.Unavailable || !slices.Contains(near, 2) {
		t.Errorf("when the log is overdue it says %+v, and would mark %v", a.Subregions, near)
	}
	b.heal()
	b.run(10 * time.Second)
	b.expect(b.askAt(0, q), api.Complete, 0, 0)
	if near := b.control(0).UnreadNear(); len(near) > 0 {
		t.Errorf("every log has been read, and it would mark %v", near)
	}
}

func TestANodeThatKeepsReturningInAWideOutageHoldsUpNoSoundSubregion(t *testing.T) {
	t.Parallel()
	b := running(t)
	b.mute[11] = true
	b.run(30 * time.Second)
	for _, node := range []int{2, 3, 4} {
		b.kill(store(node))
	}
	b.run(30 * time.Second)
	for range 3 {
		if !b.control(0).Isolated() {
			t.Fatal("most nodes are down, and it is not isolated")
		}
		b.start(store(4), b.disks[store(4)])
		b.run(2 * time.Second)
		if a := b.ask(1); a.Label != api.GapsExplained {
			t.Fatalf("its own node never left, and it says %+v", a.Subregions)
		}
		b.kill(store(4))
		b.run(10 * time.Second)
	}
}

func TestAPauseThatHasBeenMadeUpForLengthensNoLaterWait(t *testing.T) {
	t.Parallel()
	b := running(t)
	const pause = 5 * time.Minute
	b.sleep(center(0), pause)
	b.run(30 * time.Second)
	b.sleep(center(0), pause)
	q := b.above80(2)
	q.From, q.To = b.now.Add(-time.Minute), b.now.Add(-b.plan.Lag)
	b.kill(center(1))
	b.loseLog(3)
	b.run(pause + 20*time.Second)
	if a, near := b.askAt(0, q), b.control(0).UnreadNear(); a.Label != api.GapsExplained || !slices.Contains(near, 2) {
		t.Errorf("when the log is overdue it says %+v, and would mark %v", a.Subregions, near)
	}
}

func TestAProofHoldsAfterAPauseOfLongerThanTheRetention(t *testing.T) {
	b := running(t, keepsOneMinute)
	far := b.skip(11)
	far.X, far.Value, b.mute[11] = 0, ordinary, true
	b.hear(1, far)
	b.run(b.plan.Period)
	b.sleep(center(0), 3*time.Minute)
	for end := b.now.Add(15 * time.Second); b.now < end; b.run(step) {
		b.proven(b.now.Add(-30*time.Second), b.now)
	}
}

func TestAProofHoldsWhileAReturningReplicaLacksWhatItsTwinSealed(t *testing.T) {
	b := running(t, sealsSoon, func(c *roster.Config) { c.TopSpeed /= 4 })
	far := b.skip(11)
	far.X, far.Value, b.mute[11] = 0, ordinary, true
	b.hear(1, far)
	b.run(b.plan.Period)
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == center(0) && m.SegmentReply != nil {
			return nil
		}
		return m
	}
	b.sleep(center(0), 2*sealedWithin)
	if b.run(30 * time.Second); b.original(center(0), 1, far.Period) {
		t.Fatal("the report has not been deleted")
	}
	b.proven(b.now.Add(-30*time.Second), b.now)
}

func TestAClearOutlastsAPauseOnlyIfAReplicaWatched(t *testing.T) {
	for name, tc := range map[string]struct {
		paused []int
		lasts  time.Duration
		opens  bool
	}{"all": {[]int{0, 1}, time.Minute, true}, "one": {[]int{0}, time.Minute, false}, "all for a moment": {[]int{0, 1}, 3 * time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			open := func() bool {
				return slices.ContainsFunc(b.alarmsOfKind(api.NodeDown), func(a api.Alarm) bool { return a.Closed == nil })
			}
			b.kill(store(2))
			b.run(40 * time.Second)
			b.actOnEveryAlarm(api.VerbClear)
			if b.run(20 * time.Second); open() || len(b.alarmsOfKind(api.NodeDown)) != 1 {
				t.Fatalf("after the clear: %+v", b.alarms(0))
			}
			awake := maps.Clone(b.nodes)
			for _, c := range tc.paused {
				b.kill(center(c))
			}
			b.run(tc.lasts) // nothing tells those that are paused whether the node worked meanwhile
			for _, c := range tc.paused {
				b.nodes[center(c)] = awake[center(c)]
				b.connect(center(c))
			}
			if b.run(30 * time.Second); open() != tc.opens {
				t.Errorf("got %+v", b.alarms(0))
			}
		})
	}
}

func TestANodeThatIsLostJustAfterAStartOrPauseAlarmsInTime(t *testing.T) {
	for name, comeBack := range map[string]func(*bench, message.Addr){
		"start": func(b *bench, who message.Addr) { b.kill(who); b.start(who, b.disks[who]) },
		"pause": func(b *bench, who message.Addr) { b.sleep(who, 10*time.Second) },
	} {
		for _, seen := range []bool{true, false} { // one that has not been seen may only be slow to call
			b := running(t)
			b.kill(center(1))
			if comeBack(b, center(0)); seen {
				for b.run(2 * time.Second); !b.control(0).Ready(); {
					b.run(step)
				}
				b.run(time.Second)
			}
			b.kill(store(2))
			raised := func() bool {
				return slices.ContainsFunc(b.alarms(0), func(a api.Alarm) bool { return a.Kind == api.NodeDown })
			}
			if b.run(4 * time.Second); raised() {
				t.Errorf("%s, seen %t: after 4 s there is %+v", name, seen, b.alarms(0))
			}
			if b.run(4 * time.Second); raised() != seen {
				t.Errorf("%s, seen %t: after 8 s there is %+v", name, seen, b.alarms(0))
			}
		}
	}
}
