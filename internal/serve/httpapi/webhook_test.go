package httpapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
)

// inBackground runs a server's task until the test ends.
func inBackground(t *testing.T, task func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { task(t.Context()) })
	t.Cleanup(running.Wait)
}

func TestBothReplicasSendTheSameSignedEvents(t *testing.T) {
	t.Parallel()
	type delivery struct {
		header http.Header
		body   string
	}
	deliveries := make(chan delivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		deliveries <- delivery{r.Header, string(body)}
	}))
	t.Cleanup(receiver.Close)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	must(w.client(0).ActOnAlarm(t.Context(), cheatAlarm, "ack", api.Note{}))
	for _, s := range w.servers {
		s.Node.Deliveries().Began(w.now().Sub(w.plan.Start)) // they have run since the network began
		inBackground(t, s.webhook.Run)
	}
	verifier := must(standardwebhooks.NewWebhook(must(w.client(2).WebhookSecret(t.Context())).Secret))
	bodies, repeats, schema := map[string]string{}, []string{}, specification(t).Components.Schemas["Notice"].Value
	for len(repeats) < 3 {
		d := <-deliveries
		var n api.Notice
		var generic any
		if json.Unmarshal([]byte(d.body), &n) != nil || json.Unmarshal([]byte(d.body), &generic) != nil || n.Network != w.plan.ID() {
			t.Fatalf("got %s", d.body)
		}
		if err := verifier.Verify([]byte(d.body), d.header); err != nil {
			t.Error(err)
		}
		if err := schema.VisitJSON(generic); err != nil {
			t.Error(err)
		}
		if first, repeat := bodies[n.ID]; repeat && first != d.body {
			t.Fatalf("one id came with %s and %s", first, d.body)
		} else if repeat {
			repeats = append(repeats, n.Event)
		}
		bodies[n.ID] = d.body
	}
	if want := []string{api.Opened, api.Proven, api.Acknowledged}; !slices.Equal(repeats, want) || len(bodies) != len(want) {
		t.Errorf("repeats are %v, among %v", repeats, bodies)
	}
	if resp, _ := w.request("GET", "/v1/webhook/secret", viewerToken, ""); resp.StatusCode != http.StatusForbidden {
		t.Errorf("a viewer gets %s for the secret", resp.Status)
	}
}

func TestADeadControlReplicaIsInStatusAndRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.kill(1)
	inBackground(t, w.servers[0].watchControls)
	c := w.client(0)
	w.eventually("an alarm names it", func() bool {
		return slices.ContainsFunc(must(c.Alarms(t.Context())).Alarms, func(a api.Alarm) bool {
			return a.Kind == api.ControlDown && slices.Equal(a.Processes, []string{"control 1"}) && len(a.Subregions) == 0
		})
	})
	if controls := must(c.Status(t.Context())).Controls; len(controls) != 4 || controls[0].State != api.ControlUp || controls[1].State != api.ControlIsDown {
		t.Errorf("status has %+v", controls)
	}
}

func TestALoneSilentSensorIsOnTheMaintenanceList(t *testing.T) {
	t.Parallel()
	c := newWorld(t, settled).client(0)
	if lone := must(c.Maintenance(t.Context())).Sensors; len(lone) != 1 || lone[0].Sensor != deadSensor {
		t.Errorf("the list is %+v", lone)
	}
	if alarms := must(c.Alarms(t.Context())).Alarms; len(alarms) != 1 || alarms[0].ID != cheatAlarm {
		t.Errorf("the alarms are %+v", alarms)
	}
}

func TestAStoreKeepsItsWebhookUntilItIsToldOtherwise(t *testing.T) {
	t.Parallel()
	s := newWorld(t, settled, func(o *Options) { o.Webhook = "http://127.0.0.1:1/hook" }).servers[0]
	for i, start := range []struct {
		given string
		posts bool
	}{{"", true}, {"none", false}, {"", false}} {
		s.Webhook = start.given
		if posts := must(s.newWebhook()).Active(); posts != start.posts {
			t.Errorf("start %d, given %q: posts is %v", i, start.given, posts)
		}
	}
}

func TestAShardPagesWithEveryOtherShardDead(t *testing.T) {
	t.Parallel()
	receiver := newPager(t)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	w.kill(2)
	w.kill(3)
	inBackground(t, w.servers[0].webhook.Run)
	w.dead[3].Store(true)
	w.eventually("it is told of its last node", func() bool { return receiver.of(api.NodeDown, 3).Event == api.Opened })
	w.dead[3].Store(false)
	w.eventually("it is told of the end", func() bool { return receiver.of(api.NodeDown, 3).Event == api.Closed })
}
