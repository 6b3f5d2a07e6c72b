package client_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
)

// doubting gives its doubts as its list.
func doubting(doubts api.Doubts) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.DegradedHeader, "true")
		w.Header().Set(api.DoubtsHeader, fmt.Sprint(doubts))
		_, _ = fmt.Fprint(w, doubts)
	}
}

func TestTheBestOfSeveralDegradedListsStands(t *testing.T) {
	ranked := []api.Doubts{api.ClockUnconfirmed, api.ClockUnconfirmed | api.ClockWrong, api.MayLackRecords, api.CutOff}
	for _, a := range ranked {
		for _, b := range ranked {
			reply, err := connect(t, time.Hour, doubting(a), doubting(b)).Do(t.Context(), http.MethodGet, "/v1/alarms", nil)
			if err != nil || string(reply.Body) != fmt.Sprint(min(a, b)) {
				t.Errorf("of %d and %d: %+v, %v", a, b, reply, err)
			}
		}
	}
}

func TestADegradedListLeavesTheOtherReplicaTimeToAskStorage(t *testing.T) {
	const patience = 100 * time.Millisecond
	c := connect(t, patience, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.RoundTripHeader, "60000")
		doubting(api.CutOff)(w, r)
	}, func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(3 * patience)
		well(w, r)
	})
	if reply, err := c.Do(t.Context(), http.MethodGet, "/v1/alarms", nil); err != nil || string(reply.Body) != answer {
		t.Errorf("got %+v, %v", reply, err)
	}
}

// The site that limps may have mended, and the other be the poor one by now.
func TestALimpingServersAnswerIsTakenAtOnceUnlessItIsUnavailable(t *testing.T) {
	for label, want := range map[api.Label]string{api.Complete: "0", api.Suspect: "0", api.Unavailable: answer} {
		c := connect(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			w.Header().Set(api.LabelHeader, string(label))
			doubting(0)(w, r)
		}, well)
		for _, want := range []string{want, answer} { // the next query goes elsewhere
			if reply, err := c.Do(t.Context(), http.MethodGet, "/v1/readings", nil); err != nil || string(reply.Body) != want {
				t.Errorf("%s: got %+v, %v", label, reply, err)
			}
		}
	}
}

func TestADegradedReplySaysWhetherAnotherServerMayHaveABetterOne(t *testing.T) {
	refusing := func(kind string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprintf(w, `{"type": %q}`, kind)
		}
	}
	for name, c := range map[string]struct {
		other   http.HandlerFunc
		unheard bool
	}{
		"is degraded too": {doubting(0), false},
		"is not ready":    {refusing("about:blank"), false},
		"is overloaded":   {refusing(api.OverloadProblem), true},
		"gives no reply":  {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true},
	} {
		if reply, err := connect(t, time.Hour, doubting(0), c.other).Do(t.Context(), http.MethodGet, "/v1/alarms", nil); err != nil || reply.Unheard != c.unheard {
			t.Errorf("the other %s: %+v, %v", name, reply, err)
		}
	}
}
