package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
)

// hangingServers labels each stream for a minute, and then sends nothing.
type hangingServers struct{}

func (hangingServers) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	go func() {
		for range 120 {
			fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q}\n\n", time.Now().UTC().Format(time.RFC3339Nano))
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
		<-r.Context().Done()
		w.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAStreamThatMovedLongAgoMovesAgainBeforeItsLabelLapses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
		if err != nil {
			t.Fatal(err)
		}
		c.credentials.get().streams = &http.Client{Transport: hangingServers{}}
		ctx, cancel := context.WithTimeout(t.Context(), 150*time.Second)
		defer cancel()
		labels := 0
		for _, err := range c.Events(ctx, api.StreamQuery{}) {
			if err != nil {
				t.Fatalf("after %d labels: %v", labels, err)
			}
			labels++
		}
		if labels <= 240 {
			t.Errorf("%d labels, so no third connection", labels)
		}
	})
}

// narrowLink takes a while over the first answer, and then brings the labels that were made meanwhile, two a second.
type narrowLink struct{ takes, eachLabel time.Duration }

func (l narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	pause := func(d time.Duration) bool {
		select {
		case <-time.After(d):
		case <-r.Context().Done():
		}
		return r.Context().Err() == nil
	}
	go func() {
		made := time.Now()
		fmt.Fprint(w, "event: answer\ndata: {")
		for time.Since(made) < l.takes && pause(100*time.Millisecond) {
			fmt.Fprint(w, " ")
		}
		fmt.Fprint(w, "}\n\n")
		for ; pause(max(l.eachLabel, time.Until(made))); made = made.Add(500 * time.Millisecond) {
			fmt.Fprintf(w, "event: label\ndata: {\"asked\":%q}\n\n", made.UTC().Format(time.RFC3339Nano))
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestAStreamOverANarrowLinkCatchesUpOrSaysToNarrowTheQuery(t *testing.T) {
	for link, tooLong := range map[narrowLink]bool{
		{25 * time.Second, 250 * time.Millisecond}: false,
		{25 * time.Second, time.Second}:            true,
		{2 * api.FirstAnswerPatience, 0}:           true,
	} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
			if err != nil {
				t.Fatal(err)
			}
			c.credentials.get().streams = &http.Client{Transport: link}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			answers, labels, refused := 0, 0, false
			for e, err := range c.Events(ctx, api.StreamQuery{}) {
				switch {
				case err != nil:
					refused = strings.Contains(err.Error(), "narrow the query") && !errors.Is(err, ErrNoLabel)
				case e.Answer != nil:
					answers++
				case time.Since(e.Label.Asked.UTC()) > api.LabelPatience:
					t.Errorf("a label of %v ago was believed", time.Since(e.Label.Asked.UTC()))
				default:
					labels++
				}
			}
			if refused != tooLong || !tooLong && (answers != 1 || labels < 200) {
				t.Errorf("%v: %d answers, %d labels, refused: %v", link, answers, labels, refused)
			}
		})
	}
}

// labelling gives each stream an answer with so many rows, and then two labels a second.
type labelling func(r *http.Request) (rows int, label func() api.Labeling)

func (l labelling) RoundTrip(r *http.Request) (*http.Response, error) {
	rows, label := l(r)
	if label == nil {
		return nil, errors.New("it is down")
	}
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		text, _ := json.Marshal(api.Answer{Readings: make([]api.Reading, rows)})
		fmt.Fprintf(w, "event: answer\ndata: %s\n\n", text)
		for r.Context().Err() == nil {
			text, _ = json.Marshal(label())
			fmt.Fprintf(w, "event: label\ndata: %s\n\n", text)
			select {
			case <-time.After(500 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

// events yields the events of a minute.
func (l labelling) events(t *testing.T, servers ...string) iter.Seq2[api.Event, error] {
	c, err := New(Config{Servers: servers})
	if err != nil {
		t.Fatal(err)
	}
	c.credentials.get().streams = &http.Client{Transport: l}
	c.credentials.get().calls = &http.Client{Transport: labelling(func(*http.Request) (int, func() api.Labeling) { return 0, nil })}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return c.Events(ctx, api.StreamQuery{})
}

func TestAStreamRecoversFromAClockThatIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, labels := time.Now(), 0
		server := labelling(func(*http.Request) (int, func() api.Labeling) {
			return 0, func() api.Labeling {
				if time.Since(began) > 10*time.Second {
					return api.Labeling{Asked: api.TimeOf(time.Now().Add(-1700 * time.Millisecond))}
				}
				return api.Labeling{Asked: api.TimeOf(time.Now())}
			}
		})
		for e, err := range server.events(t, "http://127.0.0.1:1") {
			if err == nil && e.Label != nil {
				labels++
			}
		}
		if labels < 100 {
			t.Errorf("%d labels of 120", labels)
		}
	})
}

func TestAStreamStaysWithTheBetterOfTwoDegradedServersWhileThatLives(t *testing.T) {
	for _, better := range []string{"1", "2"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			dead := func() bool { return time.Since(began) > 30*time.Second }
			servers := labelling(func(r *http.Request) (int, func() api.Labeling) {
				label := api.Labeling{Degraded: true, Doubts: api.CutOff}
				rows := 1
				if r.URL.Port() != better {
					rows, label.Doubts = 0, api.CutOff|api.Alone
				} else if dead() {
					return 0, nil
				}
				return rows, func() api.Labeling {
					label.Asked = api.TimeOf(time.Now())
					return label
				}
			})
			var rows []int
			for e, err := range servers.events(t, "http://127.0.0.1:1", "http://127.0.0.1:2") {
				if err != nil {
					t.Errorf("after %v: %v", time.Since(began), err)
				} else if e.Answer != nil && time.Since(began) > time.Second {
					if rows = append(rows, len(e.Answer.Readings)); len(e.Answer.Readings) == 0 && !dead() {
						t.Errorf("after %v it shows the worse answer", time.Since(began))
					}
				}
			}
			if len(rows) == 0 || rows[0] != 1 || rows[len(rows)-1] != 0 {
				t.Errorf("its answers had %v rows", rows)
			}
		})
	}
}

// distant answers after a delay that depends on the server. The first one's reply is degraded.
type distant map[string]time.Duration

func (d distant) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d[r.URL.Port()]):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	resp := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(r.URL.Port())), ContentLength: 1}
	if r.URL.Port() == "1" {
		resp.Header.Set(api.DegradedHeader, "true")
	}
	return resp, nil
}

func TestADegradedReplyLeavesTheOtherReplicaAsLongAsItTook(t *testing.T) {
	for _, tc := range []struct {
		degraded, other time.Duration
		want            string
	}{{600 * time.Millisecond, 600 * time.Millisecond, "2"}, {3 * time.Second, 4 * time.Second, "2"}, {0, time.Second, "2"}, {0, time.Minute, "1"}} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Servers: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}})
			if err != nil {
				t.Fatal(err)
			}
			c.credentials.get().calls = &http.Client{Transport: distant{"1": tc.degraded, "2": tc.other}}
			if reply, err := c.Do(t.Context(), http.MethodGet, "/v1/alarms", nil); err != nil || string(reply.Body) != tc.want {
				t.Errorf("%+v: got %+v, %v", tc, reply, err)
			}
		})
	}
}

// changing sends a change before each label, as soon as its reader takes them.
type changing struct{}

func (changing) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.CloseWithError(r.Context().Err()) })
	go func() {
		made := time.Now()
		fmt.Fprint(w, "event: answer\ndata: {}\n\n")
		for r.Context().Err() == nil {
			fmt.Fprintf(w, "event: change\ndata: {}\n\nevent: label\ndata: {\"asked\":%q}\n\n", made.UTC().Format(time.RFC3339Nano))
			made = made.Add(500 * time.Millisecond)
			select {
			case <-time.After(time.Until(made)):
			case <-r.Context().Done():
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestACallerThatIsSlowForAWhileDoesNotEndItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Servers: []string{"http://127.0.0.1:1"}})
		if err != nil {
			t.Fatal(err)
		}
		c.credentials.get().streams = &http.Client{Transport: changing{}}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		began, labels := time.Now(), 0
		for e, err := range c.Events(ctx, api.StreamQuery{}) {
			switch {
			case err != nil && !errors.Is(err, ErrNoLabel):
				t.Fatal(err)
			case time.Since(began) < 30*time.Second:
				time.Sleep(10 * time.Second)
			case e.Label != nil:
				labels++
			}
		}
		if labels < 100 {
			t.Errorf("it got %d labels afterwards", labels)
		}
	})
}
