package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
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

func TestAWokenStandbyPagesItsDistrictWithEveryGatewayDeadAndItsReplicasCloseTheAlarm(t *testing.T) {
	t.Parallel()
	var last sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		if json.NewDecoder(r.Body).Decode(&n) == nil && n.Alarm.Kind == api.NodeDown && n.Alarm.District == "Harbour" {
			last.Store(n.Event, true)
		}
	}))
	t.Cleanup(receiver.Close)
	told := func(event string) func() bool {
		return func() bool { _, found := last.Load(event); return found }
	}
	_, r := up(t, t.TempDir(), small, "--set", "deployment.standby=true", "--set", "deployment.gateways=2", "--set", "layout.districts=[{name: Harbour}]")
	r.awaitComplete()
	levee(t, 0, "settings", "set", "webhook="+receiver.URL, "--district", "harbour", "--dir", r.dir)
	if said := levee(t, 0, "settings", "--dir", r.dir); !strings.Contains(said, "webhooks") || strings.Contains(said, receiver.URL) {
		t.Errorf("the settings are\n%s", said)
	}
	for _, who := range []string{"gateway 0", "gateway 1", "control 0", "control 1"} {
		r.fault("kill " + who)
	}
	r.awaitComplete()
	r.fault("kill storage 1")
	eventually(t, "a page from the standby", told(api.Opened))
	r.fault("restart control 0")
	r.fault("restart control 1")
	r.fault("restart gateway 0")
	eventuallyWithin(t, 4*time.Minute, "the standby asleep", func() bool {
		status, err := r.client.Status(t.Context())
		return err == nil && len(status.OnStandby) == 0
	})
	r.fault("restart storage 1")
	eventually(t, "its end from the replicas", told(api.Closed))
}
