package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

func TestAProcessMayLeadOnlyJustAfterARunOfSmallStepsOfItsClock(t *testing.T) {
	const repaired = start + minute
	for _, tc := range []struct {
		what        string
		after, lead api.Time
	}{{truth.CreepClock, 3 * second, 2 * second}, {truth.CreepClock, 5 * second, 0}, {truth.SkewClock, second, 0}} {
		h := history{controls: []*fault{{interval: interval{start, repaired}, what: tc.what}}}
		if got := h.lead(interval{repaired + tc.after, repaired + tc.after}); got != tc.lead {
			t.Errorf("%+v: it may lead by %d ms", tc, got)
		}
	}
}
