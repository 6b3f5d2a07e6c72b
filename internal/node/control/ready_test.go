package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
)

func TestAnEmptyProcessIsNotReadyWhileRecordsAreStillComing(t *testing.T) {
	b := running(t)
	const orders = 12
	for i := range orders {
		b.order21(1, []string{"retire", "enroll"}[i%2])
		b.run(time.Second)
	}
	// The link lets one record through every few seconds.
	next := b.now
	b.tamper = func(_, to message.Addr, m *message.Message) *message.Message {
		if to == center(0) && m.Batches != nil && m.Batches.Fetch.Log.Office && len(m.Batches.Batches) > 0 {
			if b.now < next {
				return nil
			}
			next, m.Batches.Batches = b.now.Add(3*time.Second), m.Batches.Batches[:1]
		}
		return m
	}
	b.start(center(0), disk.NewMemory())
	for limit := b.now.Add(2 * time.Minute); !b.control(0).Ready() && b.now < limit; {
		b.run(step)
	}
	if actions := len(b.control(0).Actions()); !b.control(0).Ready() || actions != orders {
		t.Errorf("ready: %v, with %d actions", b.control(0).Ready(), actions)
	}
}
