package control_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
	"example.com/levee/internal/proto/roster"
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
