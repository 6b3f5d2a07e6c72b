package control_test

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/known"
)

// The command that adds subregion 5 settles that in time, and dies before it sends the keys. They come five minutes later.
func TestKnownIssueGrowthThatBreaksOffAfterItsSettlementLeavesGaps(t *testing.T) {
	t.Parallel()
	b, key := growing(t, true)
	if err := b.book.Revise(key, nil, b.book.State().Settlement(b.plan, b.now)); err != nil {
		t.Fatal(err)
	}
	b.addSubregion5(b.start)
	b.run(5 * time.Minute)
	next := b.above80(4)
	next.From, next.To = b.plan.StartOf(5), b.now.Add(-b.plan.Lag)
	b.runGrown(2 * time.Minute)
	known.IssueIf(t, b.askAt(0, next).Label == api.GapsExplained, "next door keeps gaps for sensors that had no keys")
}
