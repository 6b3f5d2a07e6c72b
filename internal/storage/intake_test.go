package storage_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/roster"
)

func TestAlarmingReadingsAreSealedAtOnceUntilAFloodSpendsTheRation(t *testing.T) {
	r := newRig(t)
	r.wait(3500 * time.Millisecond)
	x := r.alarming(self)
	sealed := func() (batches int) {
		for _, s := range r.sent {
			if s.Push != nil {
				batches = max(batches, int(s.Push.Head.Seq))
			}
		}
		return batches
	}
	atOnce := 0
	for i := range 200 {
		x.Value = roster.Value(2000 + i)
		r.node.Hear(r.now, r.seal(x))
		r.wait(0)
		if sealed() == i+1 {
			atOnce++
		}
		r.wait(10 * time.Millisecond)
	}
	// Sixteen are saved up, and two seconds bring eight more.
	if atOnce < 16 || sealed() > 26 {
		t.Errorf("the first %d were sealed at once, and there were %d batches", atOnce, sealed())
	}
}

// The sensor has few turns left before the watermark passes its reading.
func TestAResentReadingWaitsLessForItsBatch(t *testing.T) {
	r := newRig(t)
	resent := r.reading(self, 1)
	resent.Attempt = 1
	r.node.Hear(r.now, r.seal(r.reading(self, 0)))
	r.node.Hear(r.now, r.seal(resent))
	if len(r.wait(roster.ResendWait-1)) > 0 || len(r.wait(1)) != 1 {
		t.Error("it does not wait just that long")
	}
}
