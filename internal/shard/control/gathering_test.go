package control

import (
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/shard/fresh"
)

// gatheringRun is a wide shard, just after a sweep, whose queries have come steadily for long enough to be gathered.
type gatheringRun struct {
	*proberRun
	millis, answered, waiting int
}

func newGatheringRun(t *testing.T) *gatheringRun {
	r := &gatheringRun{proberRun: newProberRun(t, wideQuery)}
	for _, node := range r.layout.nodes {
		r.link(node, ms)
	}
	for r.millis < 6000 {
		r.begin(wideQuery)
		r.begin(wideQuery)
		r.pass(fresh.SweepEvery)
	}
	for r.waiting > 0 {
		r.pass(ms)
	}
	return r
}

func (r *gatheringRun) begin(subregions int) {
	q := r.pressure(50, 50)
	q.Subregions = api.Span(0, subregions-1)
	r.waiting++
	r.Begin(r.now(), q, func() { r.waiting-- })
}

// pass answers each probe within a millisecond, and returns how many there were.
func (r *gatheringRun) pass(d time.Duration) (probes int) {
	for range d / ms {
		r.millis++
		for r.until(r.millis); r.answered < len(r.sent); r.answered++ {
			r.answer(r.answered)
			probes++
		}
	}
	return probes
}

func TestGatheredQueriesShareOneSweepThatBeginsAfterThem(t *testing.T) {
	r := newGatheringRun(t)
	for range 3 {
		if r.begin(wideQuery); r.pass(10*ms) > 0 {
			t.Fatal("a wide query has probes of its own")
		}
	}
	if r.begin(4); r.pass(ms) == 0 || r.waiting != 3 {
		t.Fatalf("%d wait after a narrow query, which should have gone alone", r.waiting)
	}
	if probes := r.pass(fresh.SweepEvery); probes != wideQuery || r.waiting != 0 {
		t.Errorf("%d still wait after %d probes of %d nodes", r.waiting, probes, wideQuery)
	}
}

func TestGatheredQueriesGoWithAFollowersSweep(t *testing.T) {
	r := newGatheringRun(t)
	r.begin(wideQuery)
	var asks []message.Ask
	for node := range wideQuery {
		asks = append(asks, message.Ask{Node: node})
	}
	r.links.takeAsks(r.peers.all[0], asks)
	if probes := r.pass(10 * ms); probes != wideQuery || r.waiting != 0 {
		t.Errorf("%d still wait after %d probes of %d nodes", r.waiting, probes, wideQuery)
	}
}
