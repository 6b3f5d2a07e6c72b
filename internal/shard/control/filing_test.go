package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// Subregion 0's first segment is slow to reach its holders, so later ones of its neighbours stand in for batches before it is filed.
// No batch has been deleted on its account, so a replica that has yet to fetch it lacks nothing.
func TestASegmentThatIsFiledLateMakesNoPartUnavailable(t *testing.T) {
	b := running(t, func(c *roster.Config) { c.SealAfter = 12 * time.Minute })
	delayed, filed := true, false
	b.tamper = func(from, _ message.Addr, m *message.Message) *message.Message {
		switch q := m.SegmentRequest; {
		case q == nil:
		case q.Check != nil && q.Check.ID.Subregion == 0 && delayed:
			return nil
		case q.Get != nil && q.Get.ID.Subregion == 0 && from == center(1):
			filed = true
			return nil
		}
		return m
	}
	for b.original(center(1), 2, 0) {
		b.run(time.Second)
	}
	for delayed = false; !filed; {
		b.run(time.Second)
	}
	b.run(3 * time.Second)
	if a := b.askAt(1, b.everything()); a.Label != api.Complete {
		t.Fatalf("the answer is %s: %s", a.Label, a.Subregions[0].Reason)
	}
}
