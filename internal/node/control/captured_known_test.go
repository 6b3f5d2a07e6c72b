package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
)

func TestKnownIssueASlotsThirtyThirdVersionTakesARowBack(t *testing.T) {
	t.Parallel()
	b := running(t)
	r := b.skip(21)
	for i := range roster.Value(32) {
		r.Value = alarming + 1 + i
		b.hear(2, r)
	}
	highest := r.Value.Float()
	shown := func() bool {
		b.run(time.Minute)
		return slices.ContainsFunc(b.ask(2).Readings, func(row api.Reading) bool { return row.Value == highest })
	}
	if !shown() {
		t.Fatal("the 32nd version is no row")
	}
	r.Value = alarming
	b.hear(2, r)
	known.IssueIf(t, !shown(), "a row that was shown is gone")
	if a := b.ask(2); a.Label != api.Suspect {
		t.Errorf("the answer is %s", a.Label)
	}
}

// Each batch of junk also has a new version of one slot, which a captured sensor has tagged.
func TestKnownIssueACapturedNodeWithACapturedSensorSwellsAProof(t *testing.T) {
	t.Parallel()
	const junk = 5
	b := running(t)
	from, to := b.plan.Start, b.now.Add(-b.plan.Lag)
	_, before := b.proven(from, to)
	head := signedlog.Head{Incarnation: 1}
	for i := range roster.Value(junk) {
		batch := b.signedBy2(head, make([]byte, report.MaxSize), b.seal(b.reading(21, 0, alarming+i)))
		b.push(batch, center(0))
		head = batch.Head
		b.run(time.Second)
	}
	_, after := b.proven(from, to)
	known.IssueIf(t, len(after.Batches) >= len(before.Batches)+junk, "the proof has every batch of junk")
}
