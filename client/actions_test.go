package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
)

func TestEachTryOfAnActionHasTheSameRequestID(t *testing.T) {
	ctx, used := t.Context(), map[string]bool{"": true}
	for name, act := range map[string]func(*client.Client) (*api.Action, error){
		"note":   func(c *client.Client) (*api.Action, error) { return c.Note(ctx, api.PlacedNote{}) },
		"ack":    func(c *client.Client) (*api.Action, error) { return c.Acknowledge(ctx, api.Alarm{ID: "a"}, api.Note{}) },
		"clear":  func(c *client.Client) (*api.Action, error) { return c.ActOnAlarm(ctx, "a", "clear", api.Note{}) },
		"retire": func(c *client.Client) (*api.Action, error) { return c.ActOnSensor(ctx, 1, "retire", api.Note{}) },
	} {
		ids := make(chan string, 2)
		serve := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet { // an alarm is listed before it is acted on
				_, _ = io.WriteString(w, "{}")
				return
			}
			var note api.Note
			_ = json.NewDecoder(r.Body).Decode(&note)
			if ids <- note.RequestID; len(ids) == 1 {
				refuses(http.StatusServiceUnavailable)(w, r)
				return
			}
			_, _ = io.WriteString(w, "{}")
		}
		if _, err := act(connect(t, time.Minute, serve, serve)); err != nil {
			t.Fatal(name, err)
		}
		first, second := <-ids, <-ids
		if first != second || used[first] {
			t.Errorf("%s was tried as %q and as %q", name, first, second)
		}
		used[first] = true
	}
}
