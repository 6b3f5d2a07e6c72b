package control_test

import (
	"testing"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestAProofHoldsWhicheverOfTwoPlacesCameFirst(t *testing.T) {
	b := running(t)
	west := b.skip(21)
	east := *west
	west.Subregion, west.X, east.X = 1, 0, 255
	b.mute[21] = true
	b.hear(2, &east)
	b.run(5 * time.Second)
	b.hear(1, west)
	b.run(2 * time.Minute)
	b.proven(b.plan.Start, b.now.Add(-b.plan.Lag))
}

func TestAProofHoldsWhicheverOfManyVersionsCameFirst(t *testing.T) {
	b := running(t)
	r := b.skip(21)
	for i := range roster.Value(32) {
		r.Value = alarming + i
		b.hear(2, r)
	}
	b.run(5 * time.Second)
	for _, r.Value = range []roster.Value{alarming + 100, alarming - 1} {
		b.hear(1, r) // overheard next door
	}
	b.run(time.Minute)
	b.proven(b.plan.Start, b.now.Add(-b.plan.Lag))
}

func TestJunkAndReplaysAddNothingToAProof(t *testing.T) {
	b := running(t)
	from, to := b.plan.Start, b.now.Add(-b.plan.Lag)
	_, before := b.proven(from, to)
	head := signedlog.Head{Incarnation: 1}
	for i := range 5 {
		forged := b.reading(21, 0, roster.Value(i)).Encode(b.plan, b.ring.For(0))
		batch := b.signedBy2(head, append(forged, make([]byte, report.MaxSize-len(forged))...), b.seal(b.reading(21, 0, ordinary)))
		b.push(batch, center(0))
		head = batch.Head
		b.run(time.Second)
	}
	if _, after := b.proven(from, to); len(after.Batches) > len(before.Batches)+1 {
		t.Errorf("it had %d batches, and has %d", len(before.Batches), len(after.Batches))
	}
}
