package sim_test

import (
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestASpareThatWasHeardOwesItsSlotsAfterItsReportsHaveExpired(t *testing.T) {
	t.Parallel()
	const spare = 201
	s := tell(t, `
protocol: {retention: 6m}
faults:
- {what: restart, who: sensor 201, at: 20s}
- {what: kill, who: sensor 201, at: 2m}
- {what: wipe, who: control 0, at: 12m, for: 1s}
- {what: wipe, who: control 1, at: 12m, for: 1s}`)
	for _, at := range []time.Duration{11 * time.Minute, 13 * time.Minute} {
		s.runUntil(at)
		a := s.mustAsk(api.Query{Last: 90 * time.Second})
		if a.Label == api.Unavailable || !slices.ContainsFunc(a.Gaps, func(g api.Gap) bool { return g.Sensor == spare }) {
			t.Errorf("at %v the answer is %v, with gaps %+v", at, a.Label, a.Gaps)
		}
	}
	if v, err := s.ProveAndVerify(t.Context(), api.Query{Kind: "pressure", Subregions: []int{0}, Last: 90 * time.Second}); err != nil || v == nil {
		t.Errorf("the proof gives %+v: %v", v, err)
	}
}
