package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/roster"
)

// watermark returns how far control 0 would account for subregion 2.
func (b *bench) watermark() roster.Time {
	q := b.above80(2)
	q.Watermark = b.control(0).Watermark(b.now)
	return b.control(0).WatermarkFor(b.now, &q)
}

func TestTheWatermarkPassesNeitherAGapNorTheAudit(t *testing.T) {
	b := newBench(t)
	if b.run(b.plan.Lag / 2); b.watermark() >= b.plan.Start {
		t.Errorf("a new network is accounted for up to %v", b.watermark())
	}
	b.run(30 * time.Second)
	r := b.skip(21)
	b.run(b.plan.Lag - time.Second)
	if want := b.plan.TimeOf(r.Slot).Add(-time.Millisecond); b.watermark() != want {
		t.Errorf("it is at %v, not %v", b.watermark(), want)
	}
	b.hear(2, r)
	b.onAnswers(2, func(*message.Message) *message.Message { return nil })
	cut := b.now
	b.run(5 * time.Second)
	if at := b.watermark(); at <= b.plan.TimeOf(r.Slot) || at > cut {
		t.Errorf("with no audit since %v, it is at %v", cut, at)
	}
}

func TestAReplicaHonoursAnothersWatermarkOnlyWhileItsOwnAuditKeepsUp(t *testing.T) {
	b := running(t)
	b.onAnswers(2, func(*message.Message) *message.Message { return nil })
	for _, want := range []api.Label{api.Complete, api.Unavailable} {
		b.run(b.plan.Lag / 2)
		q := b.above80(2)
		q.Watermark = b.now.Add(-time.Second)
		ticket := b.control(0).Begin(b.now, q, func() {})
		b.run(time.Second)
		b.expect(ticket.Answer(), want, 0, 0)
	}
}

func TestAReplicaThatIsCutOffMakesNoRecentSlotAGapForAnothersWatermark(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	b.witness(r, 22, 23)
	b.run(2 * time.Second)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.run(b.plan.Lag / 3)
	q := b.above80(2)
	q.Watermark = b.now.Add(-time.Second)
	ticket := b.control(0).Begin(b.now, q, func() {})
	b.run(time.Second)
	if a := b.expect(ticket.Answer(), api.Unavailable, 0, 0); len(a.Pending) != 1 {
		t.Errorf("the witnessed reading is not pending: %+v", a.Pending)
	}
}

// Such a process's own date goes on from the last time that its disk shows, and so is late.
func TestAProcessThatStartsWithoutStorageStillListsTheGapsThatItKnows(t *testing.T) {
	b := running(t)
	b.witness(b.skip(21), 22, 23)
	b.run(4 * time.Second)
	for s := range b.plan.Subregions() {
		b.kill(store(s))
	}
	b.kill(center(0))
	b.run(2 * b.plan.Lag)
	b.start(center(0), b.disks[center(0)])
	b.run(3 * time.Second)
	q := b.above80(2)
	q.Watermark = b.now.Add(-b.plan.Lag)
	ticket := b.control(0).Begin(b.now, q, func() {})
	b.run(time.Second)
	a := ticket.Answer()
	if banded := slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == 21 && g.Band != nil }); !banded || len(a.Pending) > 0 {
		t.Errorf("the witnessed reading is no gap; pending: %+v", a.Pending)
	}
}
