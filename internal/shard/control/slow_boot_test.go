package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

func TestASpellByAClockThatAllServersHadWrongHidesNoBreak(t *testing.T) {
	t.Parallel()
	const outage = 70 * time.Second
	for _, slowBy := range []time.Duration{0, 50 * time.Second} {
		b := running(t)
		stopped := b.now
		b.now, b.work, b.unacknowledged = b.now.Add(outage-slowBy), nil, nil
		for _, who := range b.order {
			b.start(who, b.disks[who])
		}
		record := b.control(0).Attendance()
		attend := func(hearsSensors bool) {
			for id := range roster.SensorID(b.plan.Enrolled()) {
				b.mute[id] = !hearsSensors
			}
			for range 40 {
				b.run(time.Second)
				record.Note(b.now)
			}
		}
		attend(false)
		unproven := b.control(0).Attended()
		b.now, b.setAhead = b.now.Add(slowBy), slowBy
		attend(true)
		spells := b.control(0).Attended()
		if len(unproven) != 1 || len(spells) != 1 || spells[0].From < stopped.Add(outage).Stamp() || slowBy == 0 && spells[0].From != unproven[0].From {
			t.Errorf("%v slow after a stop at %v, it has %+v, and then %+v", slowBy, stopped, unproven, spells)
		}
	}
}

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
