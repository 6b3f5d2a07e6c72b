package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
)

// crept returns a network of one replica, whose clock has gained so much at each step until it was some minutes ahead, and has then been put right.
func crept(t *testing.T, gain, by time.Duration, changes ...func(*roster.Config)) *bench {
	b := running(t, changes...)
	b.kill(center(0))
	s := b.restartSkewed(disk.NewMemory(), 0)
	for b.run(time.Minute); s.by < by; b.run(step) {
		s.by += gain
	}
	s.by = 0
	b.run(time.Minute)
	if verdict, _ := s.Clock(b.now); verdict != clock.InStep {
		t.Fatalf("the clock is %v", verdict)
	}
	return b
}

// untilNodeDown stops a storage node, and returns how long control 1 takes to raise the alarm.
func (b *bench) untilNodeDown() time.Duration {
	began := b.now
	b.kill(store(2))
	for b.now.Sub(began) < time.Minute && !b.skewedHas(api.NodeDown) {
		b.run(step)
	}
	return b.now.Sub(began)
}

func (b *bench) skewedHas(kind api.AlarmKind) bool {
	return slices.ContainsFunc(alarm.Group(b.nodes[center(1)].(*skewed).Episodes()), func(a api.Alarm) bool { return a.Kind == kind })
}

func TestAlarmsAreOnTimeAfterAClockThatCreptAheadIsPutRight(t *testing.T) {
	t.Parallel()
	if usual, got := crept(t, 0, 0).untilNodeDown(), crept(t, step/2, 3*time.Minute).untilNodeDown(); got > usual+2*time.Second {
		t.Errorf("the alarm took %v, and usually takes %v", got, usual)
	}
}

func TestAlarmsAreOnTimeAfterAClockThatRacedAheadIsPutRight(t *testing.T) {
	t.Parallel()
	if usual, got := crept(t, 0, 0).untilNodeDown(), crept(t, time.Second, 10*time.Minute).untilNodeDown(); got > usual+2*time.Second {
		t.Errorf("the alarm took %v, and usually takes %v", got, usual)
	}
}

func TestAClockThatRacedAheadRaisesNoDiskAlarm(t *testing.T) {
	t.Parallel()
	if crept(t, time.Second, 30*time.Minute, sealsSoon).skewedHas(api.Disk) {
		t.Error("it takes sealing for stalled")
	}
}
