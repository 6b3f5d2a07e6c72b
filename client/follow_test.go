package client

import (
	"context"
	"errors"
	"fmt"
	"io"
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
