package webhook

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// datedReplies is a receiver whose replies have a Date, which a proxy may have written by another clock.
type datedReplies struct {
	receiver, date time.Duration
}

func (lead datedReplies) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	w.Header().Set("Date", time.Now().Add(lead.date).UTC().Format(http.TimeFormat))
	signed, err := strconv.ParseInt(r.Header.Get("webhook-timestamp"), 10, 64)
	if err != nil || (time.Until(time.Unix(signed, 0))-lead.receiver).Abs() > 5*time.Minute {
		w.WriteHeader(http.StatusUnauthorized)
	}
	return w.Result(), nil
}

func TestEventsArriveThoughNoClockOfTheNetworkIsRight(t *testing.T) {
	for _, lead := range []datedReplies{{time.Hour, time.Hour}, {-40 * 24 * time.Hour, -40 * 24 * time.Hour}, {0, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			attempts := 0
			p, err := newPoster(secret, func() time.Time { return time.Now().Add(-time.Hour) }, func(string, Outcome, error) { attempts++ })
			if err != nil {
				t.Fatal(err)
			}
			p.url, p.client.Transport = "http://127.0.0.1/hook", lead
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if outcome := p.post(ctx, &api.Notice{ID: "a1"}, objectionPatience); outcome != Delivered {
				t.Fatalf("%+v: the first event is %s", lead, outcome)
			}
			time.Sleep(time.Hour)
			attempts = 0
			if outcome := p.post(t.Context(), &api.Notice{ID: "a2"}, objectionPatience); outcome != Delivered || attempts != 1 {
				t.Errorf("%+v: an hour later, an event is %s after %d attempts", lead, outcome, attempts)
			}
		})
	}
}
