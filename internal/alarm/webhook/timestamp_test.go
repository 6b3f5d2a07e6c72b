package webhook

import (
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

// attemptsNeeded returns 0 if an event is not delivered at all.
func attemptsNeeded(t *testing.T, p *poster) int {
	for attempts := 1; attempts < 10; attempts++ {
		if p.post(t.Context(), &api.Notice{ID: "a"}).outcome == Delivered {
			return attempts
		}
	}
	return 0
}

// posterWith returns one whose guess at the time is so far ahead of the machine's clock.
func posterWith(lead time.Duration, inDoubt bool, to http.RoundTripper) *poster {
	p, _ := newPoster("http://127.0.0.1/hook", secret, func() time.Time { return time.Now().Add(lead) }, func() bool { return inDoubt })
	p.client.Transport = to
	return p
}

func TestEventsArriveThoughNoClockOfTheNetworkIsRight(t *testing.T) {
	for _, lead := range []datedReplies{{time.Hour, time.Hour}, {-40 * 24 * time.Hour, -40 * 24 * time.Hour}, {0, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			p := posterWith(-time.Hour, false, lead)
			first := attemptsNeeded(t, p)
			if time.Sleep(time.Hour); first == 0 || attemptsNeeded(t, p) != 1 {
				t.Errorf("%+v: the first event takes %d attempts, or one an hour later takes more than one", lead, first)
			}
		})
	}
}

func TestEventsArriveIfEitherTheGuessAtTheTimeOrTheMachinesClockIsRight(t *testing.T) {
	for _, c := range []struct {
		receiversLead time.Duration
		guessInDoubt  bool
		attempts      int
	}{{time.Hour, false, 1}, {0, false, 2}, {time.Hour, true, 2}, {0, true, 1}} {
		synctest.Test(t, func(t *testing.T) {
			p := posterWith(time.Hour, c.guessInDoubt, strictClock(c.receiversLead))
			if first, second := attemptsNeeded(t, p), attemptsNeeded(t, p); first != c.attempts || second != 1 {
				t.Errorf("%+v: the first event takes %d attempts, and the second %d", c, first, second)
			}
		})
	}
}

// strictClock is a receiver that is so far ahead, and rejects any other timestamp.
type strictClock time.Duration

func (lead strictClock) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.Header.Get("webhook-timestamp") != strconv.FormatInt(time.Now().Add(time.Duration(lead)).Unix(), 10) {
		w.WriteHeader(http.StatusBadRequest)
	}
	return w.Result(), nil
}
