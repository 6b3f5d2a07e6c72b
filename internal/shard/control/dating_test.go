package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/control"
)

func TestWhileStorageIsOutOnlyAClockThatAPeerHasCheckedDatesChanges(t *testing.T) {
	for name, tc := range map[string]struct {
		by                time.Duration
		other             func(*bench)
		restarted, steady bool
	}{
		"right":                     {0, func(*bench) {}, true, true},
		"slow":                      {-time.Hour, func(*bench) {}, false, true},
		"fast":                      {40 * day, func(*bench) {}, false, true},
		"right, and both restarted": {0, func(b *bench) { b.start(center(0), disk.NewMemory()) }, true, true},
		"fast, and both restarted":  {40 * day, func(b *bench) { b.start(center(0), disk.NewMemory()) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			for s := range b.plan.Subregions() {
				b.kill(store(s))
			}
			b.run(5 * time.Second)
			tc.other(b)
			// The other must be connected by its own clock.
			other := b.control(0)
			b.nodes[center(0)] = nil
			s := b.restartSkewed(disk.NewMemory(), tc.by)
			b.nodes[center(0)] = other
			other.Connected(b.now, center(1))
			s.Connected(b.now.Add(tc.by), center(0))
			b.run(20 * time.Second)
			restarted, steady := s.CheckClock(b.now.Add(tc.by)), b.control(0).CheckClock(b.now)
			b.run(time.Second)
			if got := restarted(b.now.Add(tc.by)); got != tc.restarted {
				t.Errorf("the process that restarted may date a change: %v", got)
			}
			if got := steady(b.now); got != tc.steady {
				t.Errorf("the other may date a change: %v", got)
			}
			if !b.control(0).MayAnswer(b.now) {
				t.Error("the right clock may not answer")
			}
		})
	}
}

func TestAReplicaFindsAtOnceThatItIsAwakeWithItsPeerOrWithout(t *testing.T) {
	b := running(t)
	for range 2 {
		for range 10 {
			check := b.control(0).CheckAwake(b.now)
			awake, _ := check(b.now)
			if awake {
				t.Fatal("nobody has been heard since")
			}
			for range 3 {
				b.run(step)
				awake, _ = check(b.now)
			}
			if !awake {
				t.Fatalf("at %v it is still in doubt", b.now)
			}
		}
		b.kill(center(1))
		b.run(time.Second)
	}
}

func TestAPeerThatCannotVouchKeepsNoReplicaInDoubtThatItIsAwake(t *testing.T) {
	deafen := func(b *bench) {
		b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
			if to == center(1) {
				return nil
			}
			return m
		}
	}
	for name, fault := range map[string]func(*bench){
		"deaf":          func(b *bench) { deafen(b); b.run(10 * time.Second) },
		"just now deaf": func(b *bench) { b.run(step); deafen(b) },
		"slow":          func(b *bench) { b.restartSkewed(disk.NewMemory(), -time.Hour); b.run(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := running(t)
			fault(b)
			for range 10 {
				check, awake := b.control(0).CheckAwake(b.now), false
				for range control.PeerWait/step + 2 {
					b.run(step)
					awake, _ = check(b.now)
				}
				if !awake {
					t.Fatalf("at %v it is still in doubt", b.now)
				}
			}
		})
	}
}

func TestListsShareOneQuestionToTheReplicaAndWaitForNoSignOfLife(t *testing.T) {
	b, asked := running(t), 0
	b.tamper = func(_, _ message.Addr, m *message.Message) *message.Message {
		if m.AskTime != nil {
			asked++
		}
		return m
	}
	first, second := b.control(1).CheckAwake(b.now), b.control(1).CheckAwake(b.now)
	b.now = b.now.Add(time.Millisecond)
	first(b.now)
	second(b.now)
	b.drain()
	if awake, _ := second(b.now); !awake || asked != 1 {
		t.Errorf("after %d questions, awake is %t", asked, awake)
	}
}
