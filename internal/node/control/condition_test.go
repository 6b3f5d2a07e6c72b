package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/query"
	"example.com/levee/internal/proto/roster"
)

func (r *rig) pressure(first, last roster.Period) query.Query {
	return query.Query{Kind: roster.Pressure, Values: roster.AllValues, Subregions: []int{2},
		From: r.Plan.PeriodStart(first) - 1, To: r.Plan.PeriodStart(last+1) - 1, Watermark: r.Plan.PeriodStart(last + 1)}
}

// replied has holders of subregion 2 answer every probe that a query can be waiting for.
func (r *rig) replied(ranks ...int) {
	for _, rank := range ranks {
		r.sub.holders[rank].fresh = r.probes.nextRound()
	}
	r.assessor.settle(r.sub)
}

func TestAPartIsCompleteOnlyByAClockThatIsInStep(t *testing.T) {
	for ahead, want := range map[time.Duration]api.Label{0: api.Complete, time.Minute: api.Unavailable, -time.Minute: api.Unavailable} {
		r := newRig(t)
		r.allReport(50)
		r.audit()
		pending := r.Begin(r.now(), r.pressure(50, 50), func() {})
		r.setClock(r.now(), ahead)
		if r.replied(0, 1, 2); pending.Answer().Label != want {
			t.Errorf("with storage %v ahead, it answers %+v", ahead, pending.Answer())
		}
	}
}

func TestAQueryWaitsForBackupsUnlessItsPrimaryIsUpAndLags(t *testing.T) {
	for _, tc := range []struct{ lagging, down, waits bool }{{false, false, true}, {false, true, true}, {true, true, true}, {true, false, false}} {
		r, ready := newRig(t), false
		r.sub.holders[0].lagging, r.primary.down = tc.lagging, tc.down
		r.Begin(r.now(), r.pressure(50, 50), func() { ready = true })
		if r.replied(0, 1); ready == tc.waits {
			t.Errorf("%+v: ready is %v", tc, ready)
		}
	}
}
