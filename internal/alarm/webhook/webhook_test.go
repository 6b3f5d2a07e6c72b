package webhook

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
)

const secret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="

// receiver stands in for the network, so that these tests run in virtual time.
// It is also the sender's disk.
type receiver struct {
	*testing.T
	// reply answers the nth attempt at a notice, counted from 1.
	reply func(w http.ResponseWriter, r *http.Request, id string, attempt int)

	mu        sync.Mutex
	attempts  map[string][]time.Time
	taken     []string
	delivered map[string]bool
}

func inVirtualTime(t *testing.T, test func(*receiver)) {
	synctest.Test(t, func(t *testing.T) {
		test(&receiver{T: t, attempts: map[string][]time.Time{}, delivered: map[string]bool{}})
	})
}

func (rc *receiver) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	verifier, _ := standardwebhooks.NewWebhook(secret)
	if err := verifier.Verify(body, r.Header); err != nil {
		rc.Error(err)
	}
	id, w := r.Header.Get("Idempotency-Key"), httptest.NewRecorder()
	rc.mu.Lock()
	rc.attempts[id] = append(rc.attempts[id], time.Now())
	attempt := len(rc.attempts[id])
	rc.mu.Unlock()
	rc.reply(w, r, id, attempt)
	rc.mu.Lock()
	defer rc.mu.Unlock()
	if w.Code == http.StatusOK && r.Context().Err() == nil {
		rc.taken = append(rc.taken, id)
	}
	return w.Result(), r.Context().Err()
}

func (rc *receiver) Delivered(id string) bool {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	return rc.delivered[id]
}

func (rc *receiver) SetDelivered(id string) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	rc.delivered[id] = true
}

// run starts a process that has these stories, such as "a1 a2", and stops it after a while.
func (rc *receiver) run(d time.Duration, stories ...string) api.Webhook {
	var notices [][]api.Notice
	for _, story := range stories {
		var told []api.Notice
		for id := range strings.FieldsSeq(story) {
			told = append(told, api.Notice{ID: id, Alarm: api.Alarm{ID: id[:1]}})
		}
		notices = append(notices, told)
	}
	s, err := New(Options{URL: "http://127.0.0.1/hook", Secret: secret, Record: rc, Hold: 3 * time.Second, Count: func(Outcome) {},
		Log: slog.New(slog.DiscardHandler), Stories: func(context.Context) [][]api.Notice { return notices }})
	if err != nil {
		rc.Fatal(err)
	}
	s.poster.client.Transport = rc
	ctx, cancel := context.WithTimeout(rc.Context(), d)
	defer cancel()
	s.Run(ctx)
	return s.State()
}

func (rc *receiver) expect(want ...string) {
	rc.Helper()
	if !slices.Equal(rc.taken, want) {
		rc.Errorf("the receiver took %q, want %q", rc.taken, want)
	}
}

func TestASlowReceiverGetsEverythingAndHoldsBackNoOtherAlarm(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.reply = func(_ http.ResponseWriter, r *http.Request, id string, _ int) {
			switch id {
			case "a1":
				time.Sleep(6 * time.Second)
			case "c1":
				<-r.Context().Done()
			}
		}
		state := rc.run(5*time.Minute, "c1", "a1 a2", "b1")
		rc.expect("b1", "a1", "a2")
		if state.Waiting != 1 || state.Failure == "" || strings.Contains(state.Failure, "/hook") {
			rc.Errorf("the state is %+v", state)
		}
	})
}

func TestRetryAfterIsHeeded(t *testing.T) {
	for _, header := range []func() string{
		func() string { return "120" },
		func() string { return time.Now().Add(121 * time.Second).UTC().Format(http.TimeFormat) },
	} {
		inVirtualTime(t, func(rc *receiver) {
			rc.reply = func(w http.ResponseWriter, _ *http.Request, _ string, attempt int) {
				if attempt == 1 {
					w.Header().Set("Retry-After", header())
					w.WriteHeader(http.StatusTooManyRequests)
				}
			}
			rc.run(5*time.Minute, "a1")
			rc.expect("a1")
			if at := rc.attempts["a1"]; len(at) != 2 || at[1].Sub(at[0]) < 2*time.Minute {
				rc.Errorf("attempts at %v", at)
			}
		})
	}
}

func TestAReceiverThatIsWrongForAWhileLosesNothing(t *testing.T) {
	for status, lasts := range map[int]time.Duration{
		http.StatusNotFound: time.Hour, http.StatusUnauthorized: time.Hour, http.StatusGone: time.Hour, http.StatusBadRequest: time.Minute,
	} {
		inVirtualTime(t, func(rc *receiver) {
			mended := time.Now().Add(lasts)
			rc.reply = func(w http.ResponseWriter, _ *http.Request, _ string, _ int) {
				if time.Now().Before(mended) {
					w.WriteHeader(status)
				}
			}
			rc.run(lasts+5*time.Minute, "a1 a2 a3")
			rc.expect("a1", "a2", "a3")
		})
	}
}

func TestARefusedEventLetsLaterOnesPassAndIsNeverDropped(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		mended := time.Now().Add(time.Hour)
		rc.reply = func(w http.ResponseWriter, _ *http.Request, id string, _ int) {
			if id != "a2" && time.Now().Before(mended) {
				w.WriteHeader(http.StatusBadRequest)
			}
		}
		if state := rc.run(2*time.Hour, "a1 a2", "b1"); state.Refused != 2 || state.Waiting != 0 {
			rc.Errorf("the state is %+v", state)
		}
		// The last event of a's comes again, under a new id.
		took := slices.Clone(rc.taken)
		if ofA := slices.DeleteFunc(slices.Clone(took), func(id string) bool { return id == "b1" }); len(took) != 4 ||
			len(ofA) != 3 || ofA[0] != "a2" || ofA[1] != "a1" || !strings.HasPrefix(ofA[2], "a2.") {
			rc.Errorf("the receiver took %q", took)
		}
		if passed, kept := len(rc.attempts["a1"]), len(rc.attempts["b1"]); passed > 20+30 || kept > 8*60 {
			rc.Errorf("in an hour, %d attempts at one that has been passed, and %d at one that has not", passed, kept)
		}
		rc.run(time.Minute, "a1 a2", "b1")
		rc.expect(took...)
	})
}

func TestARestartLosesAndRepeatsNothing(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.reply = func(w http.ResponseWriter, _ *http.Request, id string, _ int) {
			if id != "a1" {
				w.WriteHeader(http.StatusBadGateway)
			}
		}
		rc.run(2*time.Hour, "a1 a2 a3")
		rc.reply = func(http.ResponseWriter, *http.Request, string, int) {}
		rc.run(time.Minute, "a1 a2 a3")
		rc.expect("a1", "a2", "a3")
	})
}

func TestEventsArriveIfEitherTheGuessAtTheTimeOrTheMachinesClockIsRight(t *testing.T) {
	for _, receiversLead := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			p, err := newPoster(secret, func() time.Time { return time.Now().Add(time.Hour) }, func(string, Outcome, error) {})
			if err != nil {
				t.Fatal(err)
			}
			p.url, p.client.Transport = "http://127.0.0.1/hook", strictClock(receiversLead)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for _, id := range []string{"a1", "a2"} {
				if outcome := p.post(ctx, &api.Notice{ID: id}, objectionPatience); outcome != Delivered {
					t.Errorf("with the receiver %v ahead, %s is %s", receiversLead, id, outcome)
				}
			}
		})
	}
}

func TestAGuessThatIsInDoubtSignsOnlyWhatTheMachinesClockCouldNotDeliver(t *testing.T) {
	for receiversLead, want := range map[time.Duration]int{0: 1, time.Hour: 2} {
		synctest.Test(t, func(t *testing.T) {
			attempts := 0
			s, err := New(Options{URL: "http://127.0.0.1/hook", Secret: secret, Count: func(Outcome) { attempts++ }, Log: slog.New(slog.DiscardHandler),
				Now: func() time.Time { return time.Now().Add(time.Hour) }, NowInDoubt: func() bool { return true }})
			if err != nil {
				t.Fatal(err)
			}
			s.poster.url, s.poster.client.Transport = "http://127.0.0.1/hook", strictClock(receiversLead)
			if outcome := s.poster.post(t.Context(), &api.Notice{ID: "a1"}, objectionPatience); outcome != Delivered || attempts != want {
				t.Errorf("with the receiver %v ahead, it is %s after %d attempts", receiversLead, outcome, attempts)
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

// Many receivers answer 400 while they have the wrong key.
func TestAListThatIsObjectedToIsNotDoneWith(t *testing.T) {
	inVirtualTime(t, func(rc *receiver) {
		rc.reply = func(w http.ResponseWriter, _ *http.Request, id string, _ int) {
			if id != "third" {
				w.WriteHeader(http.StatusBadRequest)
			}
		}
		s, _ := New(Options{URL: "http://127.0.0.1/hook", Secret: secret, Count: func(Outcome) {}, Log: slog.New(slog.DiscardHandler)})
		s.poster.client.Transport = rc
		began := time.Now()
		for _, id := range []string{"first", "second", "third"} {
			if taken := s.PostList(rc.Context(), &api.Notice{ID: id}); taken != (id == "third") {
				rc.Errorf("the %s is done with: %v", id, taken)
			}
		}
		if state := s.State(); state.Refused != 1 || state.Failure != "" || time.Since(began) != 2*objectionPatience {
			rc.Errorf("after %v the state is %+v", time.Since(began), state)
		}
	})
}
