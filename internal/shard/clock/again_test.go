package clock

import (
	"testing"
	"time"
)

// The first sleep is short, so it is mended by slewing, which shows no jump.
func TestTwoRepliesExposeASecondSleepToo(t *testing.T) {
	m := playedFor(mishap{replicas: 1, nodes: 7, up: 7, radio: true, control: true, how: stopped, by: -4 * time.Second}, 0)
	k := m.keepers[0]
	runFor := func(d time.Duration, want Verdict) {
		t.Helper()
		for end := m.elapsed + d; m.elapsed < end; {
			m.step()
		}
		if k.Verdict() != want {
			t.Fatalf("at %v, and %v off, it is %v", m.elapsed, m.offBy(), k.Verdict())
		}
	}
	runFor(10*time.Second, Slow)
	for m.by < 0 {
		m.by += beat
		m.step()
	}
	runFor(3*m.plan.Period, InStep)
	asleep := m.time()
	k.Read(asleep + 1)
	for node := range 2 {
		k.Compare(node, k.Now(), asleep.Add(10*time.Minute))
	}
	if k.Verdict() == InStep {
		t.Error("ten minutes slow, it is still in step")
	}
}
