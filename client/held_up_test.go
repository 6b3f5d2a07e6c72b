package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

// Only the first label is complete, and it is held up for longer than one is believed.
func TestALabelThatIsHeldUpAtEitherEndIsPassedOver(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]struct{ server, caller time.Duration }{"server": {server: 1950 * time.Millisecond}, "caller": {caller: 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/overloaded" {
					w.Header().Set(api.RoundTripHeader, "1000")
					return
				}
				asked, label := time.Now(), api.Complete
				time.Sleep(held.server)
				for fmt.Fprint(w, answerEvent); r.Context().Err() == nil; asked, label = time.Now(), api.Suspect {
					fmt.Fprintf(w, "event: label\ndata: {\"label\":%q,\"asked\":%q}\n\n", label, api.TimeOf(asked))
					_ = http.NewResponseController(w).Flush()
					time.Sleep(200 * time.Millisecond)
				}
			}))
			defer s.Close()
			c, err := client.New(client.Config{Servers: []string{s.URL}})
			if err != nil {
				t.Fatal(err)
			}
			// What an earlier answer said of the round trip to storage excuses no stream.
			if _, err := c.Do(t.Context(), http.MethodGet, "/overloaded", nil); err != nil || c.RoundTrip() != time.Second {
				t.Fatal(c.RoundTrip(), err)
			}
			for e, err := range c.Events(t.Context(), api.StreamQuery{}) {
				if err != nil && !errors.Is(err, client.ErrNoLabel) {
					t.Fatal(err)
				} else if e.Answer != nil {
					time.Sleep(held.caller)
				} else if e.Label != nil {
					if e.Label.Label == api.Complete {
						t.Errorf("a label is handed on %v after its query", time.Since(e.Label.Asked.UTC()))
					}
					break
				}
			}
		})
	}
}
