package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

const (
	answerEvent = "event: answer\ndata: {\"label\":\"complete\",\"subregions\":[{\"subregion\":0,\"label\":\"complete\"}]}\n\n"
	labelEvent  = ":\n\nevent: later\ndata: 1\n\nevent: label\ndata: {\"label\":\"complete\",\"subregions\":[]}\n\n"
	changeEvent = "event: change\ndata: {\"readings\":[{\"sensor\":7,\"value\":85}]}\n\n"
)

// streamer sends a text, and then hangs or ends.
func streamer(t *testing.T, text string, hangs bool) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, text)
		_ = http.NewResponseController(w).Flush()
		if hangs {
			<-r.Context().Done()
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

// steps returns a word for each of a stream's updates, until it has had enough.
func steps(t *testing.T, enough func(words []string) bool, servers ...string) (words []string) {
	c, err := client.New(client.Config{Servers: servers})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for u, err := range c.Stream(t.Context(), api.StreamQuery{}) {
		switch {
		case errors.Is(err, client.ErrNoLabel):
			words = append(words, string(u.Answer.Label))
		case err != nil:
			words = append(words, "error")
		case u.Event.Answer != nil:
			words = append(words, "answer")
		case u.Event.Change != nil:
			words = append(words, fmt.Sprint(len(u.Answer.Readings), " rows"))
		default:
			words = append(words, string(u.Answer.Label))
		}
		if enough(words) {
			break
		}
	}
	return words
}

func never([]string) bool { return false }

func TestAStreamMovesOnFromAServerThatEndsOrHangs(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		cutOff := answerEvent + labelEvent + changeEvent + changeEvent[:30]
		// A slow machine may take longer to move on than a label stands.
		events := func(words []string) []string {
			return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == "unavailable" })
		}
		got := steps(t, func(words []string) bool { return len(events(words)) == 6 },
			streamer(t, cutOff, hangs), streamer(t, answerEvent+labelEvent+changeEvent, true))
		if want := []string{"answer", "complete", "1 rows", "answer", "complete", "1 rows"}; !slices.Equal(events(got), want) {
			t.Errorf("hangs %v: got %v", hangs, got)
		}
	}
}

func TestAStreamWithoutLabelsIsUnavailable(t *testing.T) {
	t.Parallel()
	got := steps(t, func(words []string) bool { return len(words) == 3 }, streamer(t, answerEvent+labelEvent, true), streamer(t, "", true))
	if !slices.Equal(got, []string{"answer", "complete", "unavailable"}) {
		t.Errorf("got %v", got)
	}
}

func TestALabelThatComesLateIsNotBelieved(t *testing.T) {
	label := func(label api.Label, age time.Duration) string {
		return fmt.Sprintf("event: label\ndata: {\"label\":%q,\"asked\":%q}\n\n", label, api.TimeOf(time.Now().Add(-age)))
	}
	text := answerEvent + label(api.Suspect, 0) + label(api.Complete, 3*time.Second) + changeEvent
	got := steps(t, func(words []string) bool { return slices.Contains(words, "1 rows") }, streamer(t, text, true))
	if slices.Contains(got, "complete") || !slices.Contains(got, "suspect") {
		t.Errorf("got %v", got)
	}
}

func TestAStreamEndsOnARefusalOrEventsThatDoNotAddUp(t *testing.T) {
	refuses := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer refuses.Close()
	if got := steps(t, never, refuses.URL); !slices.Equal(got, []string{"error"}) {
		t.Errorf("refused: %v", got)
	}
	if got := steps(t, never, streamer(t, answerEvent+changeEvent+changeEvent, true)); !slices.Equal(got, []string{"answer", "1 rows", "error"}) {
		t.Errorf("a row twice: %v", got)
	}
}

func TestAnAnswerThatNoLabelFollowsLapsesEvenAfterALapse(t *testing.T) {
	t.Parallel()
	var answers atomic.Bool
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" && answers.Swap(false) { // a health check must not take the one answer
			fmt.Fprint(w, answerEvent)
		}
	}))
	defer s.Close()
	got := steps(t, func(words []string) bool {
		answers.Store(len(words) == 1)
		return len(words) == 3
	}, s.URL)
	if !slices.Equal(got, []string{"unavailable", "answer", "unavailable"}) {
		t.Errorf("got %v", got)
	}
}

func TestAStreamWhoseFirstTryFailsHasMissedItsStart(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if tries.Add(1) == 1 {
			time.Sleep(api.LabelPatience + time.Second)
			return
		}
		now := api.TimeOf(time.Now())
		window := fmt.Sprintf(`"label":"complete","from":%q,"watermark":%q,"to":%q,"subregions":[{"subregion":0,"label":"complete"}]`, now-30_000, now-5000, now)
		fmt.Fprintf(w, "event: answer\ndata: {%s}\n\nevent: label\ndata: {%[1]s,\"asked\":%q}\n\n", window, now)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for u, err := range c.Stream(t.Context(), api.StreamQuery{}) {
		if l := u.Event.Label; err == nil && l != nil {
			if l.Missed == nil || l.Missed.From >= l.From || l.Missed.To != l.From {
				t.Errorf("with a first window from %v, it has missed %+v", l.From, l.Missed)
			}
			return
		}
	}
	t.Error("the stream ended without a label")
}

func TestAStreamLeavesADegradedGatewayOnlyForOneThatHasItBetter(t *testing.T) {
	t.Parallel()
	var otherIsSound atomic.Bool
	var streams, asked atomic.Int32
	gateway := func() string {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/v1/overview":
				if !otherIsSound.Load() {
					w.Header().Set(api.DegradedHeader, "true")
				}
				asked.Add(1)
			case "/v1/readings/stream":
				streams.Add(1)
				for fmt.Fprint(w, answerEvent); r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					fmt.Fprintf(w, "event: label\ndata: {\"label\":\"unavailable\",\"asked\":%q,\"degraded\":true,\"doubts\":%d}\n\n", api.TimeOf(time.Now()), api.Severed)
					_ = http.NewResponseController(w).Flush()
				}
			}
		}))
		t.Cleanup(s.Close)
		return s.URL
	}
	c, err := client.New(client.Config{Servers: []string{streamer(t, "", false), streamer(t, "", false)}, Gateways: []string{gateway(), gateway()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, err := range c.Events(t.Context(), api.StreamQuery{}) {
		if err == nil && streams.Load() > 1 {
			break
		}
		otherIsSound.Store(asked.Load() > 0)
	}
	if asked.Load() < 2 {
		t.Error("it has moved to a gateway that was degraded alike")
	}
}
