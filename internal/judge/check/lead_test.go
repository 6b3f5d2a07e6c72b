package check

import (
	"testing"

	"example.com/levee/api"
	"example.com/levee/internal/world/truth"
)

func TestAProcessMayLeadOnlyJustAfterItsOwnClockCreptBack(t *testing.T) {
	const repaired = start + minute
	for _, tc := range []struct {
		what        string
		server      *int
		after, lead api.Time
	}{
		{truth.CreepBack, new(0), 3 * second, 2 * second},
		{truth.CreepBack, nil, 3 * second, 2 * second},
		{truth.CreepBack, new(1), 3 * second, 0},
		{truth.CreepBack, new(0), 5 * second, 0},
		{truth.CreepClock, new(0), second, 0},
		{truth.SkewClock, new(0), second, 0},
	} {
		h := history{controls: []*fault{{interval: interval{start, repaired}, what: tc.what}}}
		if got := h.lead(tc.server, interval{repaired + tc.after, repaired + tc.after}); got != tc.lead {
			t.Errorf("%+v: it may lead by %d ms", tc, got)
		}
	}
}
