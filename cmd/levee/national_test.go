package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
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

func TestClientsLeaveAGatewayThatIsCutOffAndItCatchesUpAfterTheHeal(t *testing.T) {
	t.Parallel()
	_, r := up(t, t.TempDir(), small, "--set", "deployment.shard_size=1", "--set", "deployment.standby=false", "--set", "deployment.gateways=2")
	r.awaitComplete()
	viewer, err := r.client.AddToken(t.Context(), api.TokenRequest{Name: "ana", Role: "viewer"})
	if err != nil {
		t.Fatal(err)
	}
	standing := r.followNation()
	for number, url := range r.info().Gateways { // the stream is at one of them
		only, err := client.New(client.Config{Servers: []string{url}, Token: viewer.Secret})
		if err != nil {
			t.Fatal(err)
		}
		defer only.Close()
		vouches := func() bool {
			a, err := only.Query(t.Context(), recent())
			return err == nil && slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return p.Label != api.Unavailable })
		}
		eventually(t, "an answer at the gateway", vouches)
		r.fault(fmt.Sprint("cut gateway ", number))
		cut := api.TimeOf(time.Now())
		if vouches() {
			t.Fatal("a gateway that is cut off vouches for a part")
		}
		standing.awaitLabels("the stream at the other gateway", 2, func(a *api.Answer) bool { return hasNewsOf(a, cut, 0, 1, 2, 3) })
		r.awaitComplete()
		if number == 0 {
			r.fault("heal gateway 0")
			eventually(t, "an answer after the heal", vouches)
			continue
		}
		if _, err := r.client.RevokeToken(t.Context(), "ana", api.Note{}); err != nil {
			t.Fatal(err)
		}
		r.fault("heal gateway 1")
		eventually(t, "the revoked token refused", func() bool {
			_, err := only.Query(t.Context(), recent())
			refusal, refused := errors.AsType[*api.Problem](err)
			return refused && refusal.Status == http.StatusUnauthorized
		})
	}
}
