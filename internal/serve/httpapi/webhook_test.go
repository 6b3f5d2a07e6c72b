package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/paging"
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
		if posts := must(paging.New(s.pagingOptions())).Active(); posts != start.posts {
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

func TestEachDistrictsWebhookGetsItsOwnAlarmsUnderItsOwnKey(t *testing.T) {
	t.Parallel()
	w, desks := newDistrictWorld(t), map[string]*pager{"": newPager(t), "West": newPager(t), "Mid": newPager(t)}
	state := w.controls[0].Revisions.State()
	a := &roster.Amendment{Edition: 1, Webhook: authority.SealWebhook(desks[""].URL), Webhooks: map[string][]byte{}}
	desks[""].checkWith(must(w.client(0).WebhookSecret(t.Context())).Secret)
	keys := map[string]bool{desks[""].secret: true}
	for _, name := range []string{"West", "Mid"} {
		a.Webhooks[name] = authority.SealWebhook(desks[name].URL)
		desks[name].checkWith(must(w.client(0).DistrictWebhookSecret(t.Context(), name)).Secret)
		keys[desks[name].secret] = true
	}
	signed := must(state.Sign(rootKey, nil, revision.Change{Amend: a}))
	for i, s := range w.servers {
		if err := w.controls[i].Revisions.Add(signed); err != nil {
			t.Fatal(err)
		}
		inBackground(t, s.webhook.Run)
	}
	// West has the first, Mid lies in both shards, and the last is in no district.
	places := map[int]string{0: "West", 3: "Mid", 7: ""}
	for subregion := range places {
		w.dead[subregion].Store(true)
	}
	for subregion, district := range places {
		w.eventually(fmt.Sprintf("the network and %q hear of subregion %d", district, subregion), func() bool {
			return desks[""].of(api.NodeDown, subregion).Event != "" && desks[district].of(api.NodeDown, subregion).Event != ""
		})
	}
	for subregion, district := range places {
		for _, other := range []string{"West", "Mid"} {
			if n := desks[other].of(api.NodeDown, subregion); other != district && n.Event != "" {
				t.Errorf("%s is told: %s", other, n.Text)
			}
		}
	}
	if settings := must(w.client(0).Settings(t.Context())); len(keys) != len(desks) || !slices.Equal(settings.DistrictWebhooks, []string{"West", "Mid"}) {
		t.Errorf("there are %d keys, and the settings are %+v", len(keys), settings)
	}
}
