package control_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/platform/known"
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

// mayDate returns whether a process would date an acknowledgement, and any other change.
func (s *skewed) mayDate(b *bench) (ack, other bool) {
	roughly, exactly := s.CheckClockRoughly(b.now.Add(s.by)), s.CheckClock(b.now.Add(s.by))
	b.run(time.Second)
	return s.MayAnswer(b.now.Add(s.by)) && roughly(b.now.Add(s.by)), exactly(b.now.Add(s.by))
}

func TestClocksThatPartByAMinuteWhileStorageIsOutStopNoAcknowledgement(t *testing.T) {
	for _, by := range []time.Duration{5 * time.Second, -5 * time.Second, 50 * time.Second, 70 * time.Second, -70 * time.Second} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(by, restart), func(t *testing.T) {
				t.Parallel()
				b, both := outageWithClocksApart(t, by, restart)
				near := by.Abs() < time.Minute
				if ack, _ := both[0].mayDate(b); near && !ack {
					t.Error("the right clock dates no acknowledgement")
				}
				if ack, other := both[1].mayDate(b); ack != near || other {
					t.Errorf("the wrong clock dates an acknowledgement: %v, and any change: %v", ack, other)
				}
			})
		}
	}
}

func TestKnownIssueClocksFarApartWhileStorageIsOutStopEveryChange(t *testing.T) {
	t.Parallel()
	b, both := outageWithClocksApart(t, time.Hour, true)
	found := ""
	if ack, _ := both[0].mayDate(b); !ack {
		found = "the right clock dates no acknowledgement"
	}
	known.Issue(t, found)
}
