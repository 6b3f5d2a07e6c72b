package main

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// nationalStream reads the stream of all pressures.
type nationalStream struct {
	running
	next func() (client.Update, error, bool)
}

func (r running) followNation() nationalStream {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	next, stop := iter.Pull2(r.client.Stream(ctx, api.StreamQuery{Query: api.Query{Kind: "pressure", Last: 20 * time.Second}}))
	r.Cleanup(func() { cancel(); stop() })
	return nationalStream{r, next}
}

// awaitLabels reads until so many labels in a row, with no break or lapse between them, have passed a test.
func (s nationalStream) awaitLabels(what string, count int, passes func(*api.Answer) bool) {
	s.Helper()
	for inRow := 0; inRow < count; {
		switch u, err, more := s.next(); {
		case !more:
			s.Fatalf("never saw %s", what)
		case err != nil, u.Event.Answer != nil, u.Event.Label != nil && !passes(u.Answer):
			inRow = 0
		case u.Event.Label != nil:
			inRow++
		}
	}
}

// hasNewsOf reports whether an answer accounts for some subregions, each with a reading that was taken after a time.
func hasNewsOf(a *api.Answer, after api.Time, subregions ...int) bool {
	return !slices.ContainsFunc(subregions, func(n int) bool {
		return a.Subregions[n].Label == api.Unavailable || !slices.ContainsFunc(a.Readings, func(r api.Reading) bool { return r.Subregion == n && r.Time > after })
	})
}

func TestShardsThatAreStarvedOrSilentHoldUpNoOtherPartOfANationalStream(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "deployment.shard_size=1", "--set", "deployment.standby=false", "--set", "protocol.deadline=400ms")
	r.awaitComplete()
	standing := r.followNation()
	standing.awaitLabels("the whole levee", 1, func(a *api.Answer) bool { return hasNewsOf(a, 0, 0, 1, 2, 3) })

	for _, fault := range []string{"pause control 2", "pause control 3", "slow control 4 --cpu 0.01", "slow control 5 --cpu 0.01"} {
		r.fault(fault)
	}
	began := api.TimeOf(time.Now())
	others := func(a *api.Answer) bool { return hasNewsOf(a, began, 0, 3) && a.Subregions[1].Label == api.Unavailable }
	standing.awaitLabels("ten seconds of the other shards", 20, others)
	r.followNation().awaitLabels("the same in a new stream", 4, others)

	for _, fault := range []string{"resume control 2", "resume control 3", "heal control 4", "heal control 5"} {
		r.fault(fault)
	}
	healed := api.TimeOf(time.Now())
	standing.awaitLabels("the whole levee again", 1, func(a *api.Answer) bool { return hasNewsOf(a, healed, 0, 1, 2, 3) })
}
