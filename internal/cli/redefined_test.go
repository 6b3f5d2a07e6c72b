package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestAWatchFollowsAStretchThatIsRedefinedAndEndsWhenItIsGone(t *testing.T) {
	var stretch atomic.Pointer[api.Stretch]
	stretch.Store(&api.Stretch{Name: "Pump", Subregions: api.Span(40, 40)})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			replying(http.StatusOK, api.Status{Stretches: api.Stretches{*stretch.Load()}})(w, r)
			return
		}
		a := sampleAnswer(api.Complete)
		if a.Gaps = nil; r.URL.Query().Get("subregions") == "40-41" {
			a.From, a.Subregions = a.From+1000, append(a.Subregions, api.Part{Subregion: 41, Label: api.Complete})
		}
		sendEvent(w, api.AnswerEvent, a)
		sendEvent(w, api.LabelEvent, labelOf(a))
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	f := queryFlags{subregions: placesValue{"Pump"}, query: api.Query{Kind: "pressure", Last: time.Minute, Subregions: []int{40}}}
	var stderr strings.Builder
	var missed *api.Missed
	var last error
	for u, err := range f.updatesByName(t.Context(), c, &stderr, 10*time.Millisecond) {
		switch last = err; {
		case u.Event.Label == nil:
		case len(u.Sum.Head().Subregions) == 1:
			stretch.Store(&api.Stretch{Name: "Pump", Subregions: api.Span(40, 41)})
		default:
			missed = missed.Join(u.Event.Label.Missed)
			stretch.Store(&api.Stretch{Name: "Sluice", Subregions: api.Span(40, 41)})
		}
	}
	from := sampleAnswer(api.Complete).From
	if want := (&api.Missed{Subregions: []int{40, 41}, From: from, To: from + 1000}); !reflect.DeepEqual(missed, want) || !strings.Contains(stderr.String(), "Pump now means subregions 40-41") {
		t.Errorf("it has missed %+v, and says %q", missed, &stderr)
	}
	if refusal(last) == nil || !strings.Contains(last.Error(), "Pump") {
		t.Errorf("it ends with %v", last)
	}
}

func TestTheWatchCommandLooksItsStretchUpAgain(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			replying(http.StatusOK, api.Status{Stretches: api.Stretches{{Name: "Sluice", Subregions: api.Span(40, 40)}}})(w, r)
			return
		}
		a := sampleAnswer(api.Complete)
		sendEvent(w, api.AnswerEvent, a)
		sendEvent(w, api.LabelEvent, labelOf(a))
	}))
	defer server.Close()
	c, err := client.New(client.Config{Servers: []string{server.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// The limit only keeps a broken watch from hanging.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	f := queryFlags{format: "text", subregions: placesValue{"Pump"}, query: api.Query{Kind: "pressure", Last: time.Minute, Subregions: []int{40}}}
	if err := f.follow(cmd, c); refusal(err) == nil || !strings.Contains(err.Error(), "Pump") {
		t.Errorf("once its stretch is gone, it ends with %v", err)
	}
}
