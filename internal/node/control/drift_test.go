package control_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
)

// outageWithClocksApart has control 1's clock come to be so far ahead of control 0's while all storage is out.
// Either it creeps there, or both processes restart.
func outageWithClocksApart(t *testing.T, by time.Duration, restart bool) (*bench, [2]*skewed) {
	b := running(t)
	s := b.restartSkewed(disk.NewMemory(), 0)
	b.run(10 * time.Second)
	for n := range b.plan.Subregions() {
		b.kill(store(n))
	}
	if b.run(10 * time.Second); restart {
		b.kill(center(0))
		s = b.restartSkewed(disk.NewMemory(), by)
		b.kill(center(1))
		b.start(center(0), disk.NewMemory())
		b.nodes[center(1)] = s
		b.control(0).Connected(b.now, center(1))
		s.Connected(b.now.Add(by), center(0))
	}
	for ; s.by != by; b.run(step) {
		s.by += by / by.Abs() * step / 5
	}
	b.run(20 * time.Second)
	return b, [2]*skewed{{b.control(0), 0}, s}
}

// mayDate returns whether a process would date an acknowledgement, and how far ahead of the true time, and whether it would date any other change.
func (s *skewed) mayDate(b *bench) (ack bool, ahead time.Duration, other bool) {
	roughly, exactly := s.CheckClockRoughly(b.now.Add(s.by)), s.CheckClock(b.now.Add(s.by))
	b.run(time.Second)
	lead, ack := roughly(b.now.Add(s.by))
	return ack, s.by + lead, exactly(b.now.Add(s.by))
}

func TestClocksThatPartWhileStorageIsOutStopNoAcknowledgement(t *testing.T) {
	for _, by := range []time.Duration{5 * time.Second, -5 * time.Second, 50 * time.Second, 70 * time.Second, -70 * time.Second, time.Hour, -time.Hour, 40 * day, -40 * day} {
		for _, restart := range []bool{false, true} {
			if !restart && by.Abs() >= time.Hour {
				continue
			}
			t.Run(fmt.Sprint(by, restart), func(t *testing.T) {
				t.Parallel()
				b, both := outageWithClocksApart(t, by, restart)
				// A slow clock gives the date only if that is not before the network began.
				earliest := min(0, max(by, b.plan.Start.Sub(b.now))) - time.Second
				for i, s := range both {
					ack, ahead, other := s.mayDate(b)
					if !ack || ahead > time.Second || ahead < earliest || by <= -time.Hour && ahead < -time.Second {
						t.Errorf("control %d dates an acknowledgement: %v, and %v ahead", i, ack, ahead)
					}
					if other && s.by != 0 {
						t.Error("the wrong clock dates any change")
					}
				}
			})
		}
	}
}

func TestAClockThatWasFoundSlowBeforeAnOutageCastsNoDoubtOnTheRightOne(t *testing.T) {
	t.Parallel()
	b := running(t)
	slow, right := b.restartSkewed(disk.NewMemory(), 0), &skewed{b.control(0), 0}
	for b.run(10 * time.Second); slow.by > -30*time.Second; b.run(step) {
		slow.by -= step / 5
	}
	for n := range b.plan.Subregions() {
		b.kill(store(n))
	}
	for range 4 {
		b.run(15 * time.Second)
		if ack, ahead, other := right.mayDate(b); !ack || ahead != 0 || !other {
			t.Errorf("the right clock dates an acknowledgement: %v, and %v ahead, and any change: %v", ack, ahead, other)
		}
	}
}
