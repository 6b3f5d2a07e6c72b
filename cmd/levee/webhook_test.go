package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
)

func TestTheWebhookGetsTheOpenAlarmsAfterALostDisk(t *testing.T) {
	t.Parallel()
	var listed atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		if json.NewDecoder(r.Body).Decode(&n) == nil && n.OpenAlarms != nil && slices.Contains(n.Alarm.Processes, "control 1") {
			listed.Store(true)
		}
	}))
	t.Cleanup(receiver.Close)
	_, r := up(t, t.TempDir(), small, "--webhook", receiver.URL)
	eventually(t, "a network that is no longer new", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && status.Now.UTC().Sub(status.Start.UTC()) > 10*time.Second
	})
	r.fault("wipe control 1")
	r.fault("restart control 1")
	eventually(t, "a list from control 1", listed.Load)
}
