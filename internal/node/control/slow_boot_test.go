package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestReportsThatSlowClocksTookForAbsurdAreSealedBeforeTheyGo(t *testing.T) {
	const sealAfter = 10 * time.Minute
	b := running(t, func(c *roster.Config) { c.SealAfter = sealAfter })
	b.run(sealAfter * 4 / 3)
	r := b.skip(21)
	id := b.hear(2, r)
	if b.run(time.Minute); !b.acknowledged(id, r) {
		t.Fatal("no receipt")
	}
	b.now, b.work, b.unacknowledged = b.now.Add(-24*time.Hour), nil, nil
	for _, who := range b.order {
		b.start(who, b.disks[who])
	}
	b.run(10 * time.Second)
	b.now = b.now.Add(24 * time.Hour)
	b.run(3 * time.Minute)
	if !b.original(store(2), 2, r.Period) {
		t.Fatal("a batch has been deleted before it was due to be sealed")
	}
	b.run(2 * sealAfter)
	for _, who := range []message.Addr{store(1), store(2), store(3)} {
		if b.original(who, 2, r.Period) || len(b.segments(who, 2, r.Period)) == 0 {
			t.Errorf("%v has not exchanged the batch for a segment", who)
		}
	}
	b.work = nil
	b.start(center(0), disk.NewMemory())
	b.start(center(1), disk.NewMemory())
	b.run(time.Minute)
	q := b.above80(2)
	q.From, q.To = b.plan.TimeOf(r.Slot)-1, b.plan.TimeOf(r.Slot)
	if a := b.askAt(0, q); len(a.Readings) != 1 {
		t.Errorf("with new control disks the answer is %s, with %d rows", a.Label, len(a.Readings))
	}
}
