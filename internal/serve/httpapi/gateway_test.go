package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

// nation is a wide world with two gateways.
type nation struct {
	*wide
	gateways [2]testGateway
}

type testGateway struct {
	*Server
	web    *httptest.Server
	killed atomic.Bool
	// skew is how far its clock is ahead, and served counts the requests that it has had for a path under /v1/.
	skew, served atomic.Int64
}

func newNation(t *testing.T, shards int) *nation {
	w := new(nation)
	var urls []string
	for i := range w.gateways {
		g := &w.gateways[i]
		g.web = httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if g.killed.Load() {
				panic(http.ErrAbortHandler)
			} else if strings.HasPrefix(r.URL.Path, "/v1/") {
				g.served.Add(1)
			}
			g.ServeHTTP(rw, r)
		}))
		urls = append(urls, "http://"+g.web.Listener.Addr().String())
	}
	w.wide = newWideWith(t, shards, urls)
	w.runFor(time.Minute)
	w.keepRunning()
	for i := range w.gateways {
		g, o := &w.gateways[i], w.servers[0].Options
		o.Plan, o.Index, o.Node, o.Revisions = w.plan, i, nil, newBook()
		o.Now = func() roster.Time { return w.now() + roster.Time(g.skew.Load()) }
		g.Server = must(NewGateway(o))
		g.web.Start()
		t.Cleanup(g.web.Close)
		t.Cleanup(g.Close)
		t.Cleanup(g.endStreams)
		inBackground(t, g.own.run)
	}
	for i := range w.gateways {
		w.eventually("the gateway knows that every control process is up", func() bool {
			return w.gateways[i].Ready() && !slices.ContainsFunc(w.gateways[i].controlStates(), func(c api.Control) bool { return c.State != api.ControlUp })
		})
	}
	return w
}

func (w *nation) killGateway(number int) {
	w.gateways[number].killed.Store(true)
	w.gateways[number].web.CloseClientConnections()
}

// viaGateway returns a client that knows only one gateway.
func (w *nation) viaGateway(number int, token string) *client.Client {
	c := must(client.New(client.Config{Servers: []string{w.gateways[number].web.URL}, Token: token, Patience: time.Minute}))
	w.Cleanup(c.Close)
	return c
}

func (w *nation) requestGateway(number int, method, path, token, body string) (status int, text string) {
	req := must(http.NewRequestWithContext(w.Context(), method, w.gateways[number].web.URL+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := w.gateways[number].web.Client().Do(req)
	if err != nil {
		w.Fatalf("%s %s: %v", method, path, err)
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

// firstMinute is a query about all of the levee, or some subregions.
func firstMinute(subregions ...int) api.Query {
	return api.Query{Kind: "pressure", Subregions: subregions, From: start.Stamp(), To: start.Add(time.Minute).Stamp()}
}

func (w *nation) requireWholeAnswer(c *client.Client) {
	w.Helper()
	a, err := c.Query(w.Context(), firstMinute())
	if want := w.produced(firstMinute(api.Span(0, w.plan.Subregions()-1)...)); err != nil || !reflect.DeepEqual(a.Readings, want) || a.Label == api.Unavailable {
		w.Fatalf("the answer is %+v, with %d rows wanted: %v", a, len(want), err)
	}
}

// A route that touched the shard which a gateway lacks would panic.
func TestAGatewayAnswersEveryRouteAsAControlProcessDoes(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	before := w.now()
	shown := w.nodesDown(w.middleOf(0))
	// That makes virtual time race for 15 s, in which every pulse is late, and shows the gateway's clock as ahead.
	w.eventually("the gateway has later pulses", func() bool { return w.now().Sub(before) > 16*time.Second && w.gateways[0].Ready() })
	window := fmt.Sprintf("from=%v&to=%v", start.Stamp(), start.Add(time.Minute).Stamp())
	params := map[string]string{
		"/v1/export/records": window, "/v1/evidence": fmt.Sprint("sensor=1&time=", w.plan.TimeOf(roster.Slot{Sensor: 1, Period: 1}).Stamp()),
		"/v1/kept": "ids=" + unknownKept, radioMapPath: "subregion=1",
	}
	for _, path := range append(slices.Clone(labelledPaths), "/v1/export/readings") {
		params[path] = "kind=pressure&" + window
	}
	params["/v1/latest"], params[consoleStatusPath] = "kind=pressure", "only=own"
	params["/v1/rules/trial"] = "rules=[]&" + window
	for _, r := range slices.Concat(routes, privateRoutes) {
		if strings.HasSuffix(r.path, "/stream") || strings.HasSuffix(r.path, "/profile") || slices.Contains([]string{exchangePath, surveyPath, peer.ReissuesPath}, r.path) {
			continue // these have no end, or are for other processes
		}
		path := strings.NewReplacer("/alarms/{id}", "/alarms/"+shown.ID, "/kept/{id}", "/kept/"+unknownKept, "{id}", "99999", "{name}", "nobody").Replace(r.path)
		if r.path == "/v1/alarms/{id}/clear" {
			path = "/v1/alarms/node-down-1-1/clear"
		}
		path += "?" + params[r.path]
		want := head{StatusCode: http.StatusMisdirectedRequest}
		needsStore := strings.HasPrefix(r.path, "/v1/backup") || r.path == "/v1/import" || r.method == http.MethodPost && !strings.HasPrefix(r.path, "/v1/")
		if !needsStore {
			want, _ = w.requestAt(w.at, r.method, path, operatorToken, "")
		}
		if got, text := w.requestGateway(0, r.method, path, operatorToken, ""); got != want.StatusCode {
			t.Errorf("%s %s gets %d, and not %d: %.200s", r.method, path, got, want.StatusCode, text)
		}
	}
}

func TestAControlProcessPassesAWideReadToAGatewayAndLinksToNoFarShard(t *testing.T) {
	t.Parallel()
	w := newNation(t, 7)
	w.requireWholeAnswer(w.viaGateway(0, viewerToken))
	w.requireWholeAnswer(w.client(w.at))
	far := firstMinute(w.middleOf(3))
	if a := must(w.client(w.at).Query(t.Context(), far)); !reflect.DeepEqual(a.Readings, w.produced(far)) {
		t.Errorf("a far shard's answer is %+v", a)
	}
	if status := must(w.client(w.at).Status(t.Context())); status.Control != w.at || len(status.Nodes) != w.plan.Subregions() || len(status.Controls) != 14 || len(status.Gateways) != 2 {
		t.Errorf("the status is %+v", status)
	}
	for _, state := range w.servers[w.at].fan.Reach().States {
		if max(state.Shard-w.home, w.home-state.Shard) > 1 {
			t.Errorf("it has a link to shard %d", state.Shard)
		}
	}
}

func TestTheGoClientSendsOnlyWideReadsToAGateway(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	servers := must(w.viaGateway(0, viewerToken).Servers(t.Context()))
	c := must(client.New(client.Config{Servers: servers.Control, Gateways: servers.Gateways, ShardSize: servers.ShardSize, Replicas: servers.Replicas,
		Token: operatorToken, Patience: time.Minute}))
	defer c.Close()
	served := func() int64 { return w.gateways[0].served.Swap(0) + w.gateways[1].served.Swap(0) }
	served()
	must(c.Query(t.Context(), firstMinute(w.middleOf(1), w.middleOf(2))))
	must(c.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "night shift"}}))
	if got := served(); got != 0 {
		t.Errorf("the gateways had %d requests about two shards or fewer", got)
	}
	if must(c.Status(t.Context())).Gateway == nil {
		t.Error("a control process has given the status of the whole levee")
	}
	w.killGateway(0)
	w.requireWholeAnswer(c)
	w.gateways[0].killed.Store(false)
	w.killGateway(1)
	w.requireWholeAnswer(c)
}

func TestWithEveryGatewayDeadAShardStillAnswersAndAcknowledges(t *testing.T) {
	t.Parallel()
	w := newNation(t, 7)
	w.killGateway(0)
	w.killGateway(1)
	c, shown := w.client(w.at), w.nodesDown(w.middleOf(0))
	must(c.Acknowledge(t.Context(), shown, api.Note{}))
	for _, q := range []api.Query{firstMinute(w.middleOf(-1), w.middleOf(1)), firstMinute(w.middleOf(2), w.middleOf(3))} {
		if a := must(c.Query(t.Context(), q)); !reflect.DeepEqual(a.Readings, w.produced(q)) {
			t.Errorf("%v has the answer %+v", q.Subregions, a)
		}
	}
	if _, err := c.Query(t.Context(), firstMinute()); statusOf(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "no gateway") {
		t.Errorf("a query about the whole levee gets %v", err)
	}
	status := must(c.StatusByDistrict(t.Context()))
	if known := status.ByDistrict[1].Nodes; known[api.StateDown] != 1 || known[api.StateUnknown] != wideShardSize || status.Gateways[1].State != api.ControlIsDown {
		t.Errorf("the status is %+v", status)
	}
}

func TestAChangeThroughAGatewayIsTheClientsOwn(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	operator := w.viaGateway(0, operatorToken)
	secret := must(operator.AddToken(t.Context(), api.TokenRequest{Name: "dana", Role: "operator", District: "West"})).Secret
	dana, inside, outside := w.viaGateway(1, secret), strconv.Itoa(w.middleOf(-1)), strconv.Itoa(w.middleOf(1))
	if logged := must(dana.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "sandbags"}, Subregions: inside})); logged.By != "dana" {
		t.Errorf("the log has %+v", logged)
	}
	if _, err := dana.Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "all is well"}, Subregions: outside}); statusOf(err) != http.StatusForbidden {
		t.Errorf("a note about another district gets %v", err)
	}
	must(operator.RevokeToken(t.Context(), "dana", api.Note{}))
	if _, err := dana.Query(t.Context(), firstMinute()); statusOf(err) != http.StatusUnauthorized {
		t.Errorf("as soon as the revocation is done, the other gateway gives %v", err)
	}
}

func TestAGatewayThatWasNotToldOfARevocationSeesItInAPulse(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	status := func() int {
		status, _ := w.requestGateway(0, http.MethodGet, "/v1/status", "stolen", "")
		return status
	}
	w.grantAt(w.at, "eve", "stolen")
	w.eventually("it takes the token", func() bool { return status() == http.StatusOK })
	w.revokeAt(w.at, "eve")
	w.eventually("it refuses the token", func() bool { return status() == http.StatusUnauthorized })
}

func TestAGatewayWithAWrongClockSendsItsClientsElsewhere(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	for _, skew := range []time.Duration{time.Minute, -time.Minute} {
		w.gateways[0].skew.Store(int64(skew))
		if a, err := w.viaGateway(0, viewerToken).Query(t.Context(), api.Query{Kind: "pressure", Last: 20 * time.Second}); err == nil && a.Label != api.Unavailable {
			t.Errorf("with its clock %v ahead it gives %+v", skew, a)
		}
		w.eventually("it is not ready", func() bool { return !w.gateways[0].Ready() })
		w.requireWholeAnswer(w.client(w.at))
		w.gateways[0].skew.Store(0)
		w.eventually("it is ready again", w.gateways[0].Ready)
	}
}

func TestAShortStatusNamesWhatIsNotWellAndStaysShort(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	down := w.middleOf(1)
	w.nodesDown(down)
	w.kill(0)
	w.kill(1)
	var status *api.Status
	w.eventually("the dead shard shows", func() bool {
		status = must(w.viaGateway(0, viewerToken).StatusByDistrict(t.Context()))
		return status.ControlStates[api.ControlIsDown] == 2 && status.ByDistrict[1].Unwell != ""
	})
	west, east, rest := status.ByDistrict[0], status.ByDistrict[1], status.ByDistrict[2]
	if west.Subregions != "0-23" || west.Unwell != "0-7" || west.Nodes[api.StateUnknown] != 8 || east.Nodes[api.StateDown] != 1 ||
		!slices.Contains(must(api.ParseSubregions(east.Unwell)), down) || rest.District != "" || rest.Unwell != "" {
		t.Errorf("the districts are %+v", status.ByDistrict)
	}
	if len(status.Controls) != 2 || slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return !n.NeedsAttention(w.plan.Subregions()) }) {
		t.Errorf("it lists %+v and %+v", status.Controls, status.Nodes)
	}
}

func TestAWideStreamThroughAGatewayLosesNoRowWhenAReplicaDies(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	w.hurry.Store(int64(5 * time.Millisecond))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var killedAt api.Time
	for update, err := range w.client(w.at).Stream(ctx, api.StreamQuery{Query: api.Query{Kind: "pressure", Last: time.Hour}}) {
		if err != nil || update.Event.Label == nil {
			continue
		}
		a := update.Answer
		if killedAt == 0 {
			killedAt = a.To
			w.kill(0)
			w.kill(9)
		}
		if a.Watermark < killedAt+api.Time(w.plan.Period.Milliseconds()) || a.Label == api.Unavailable {
			continue
		}
		want := w.produced(api.Query{Kind: "pressure", Subregions: api.Span(0, w.plan.Subregions()-1), From: a.From, To: a.Watermark})
		if got := slices.DeleteFunc(slices.Clone(a.Readings), func(r api.Reading) bool { return r.Time > a.Watermark }); !reflect.DeepEqual(got, want) {
			t.Errorf("it has %d rows of %d", len(got), len(want))
		}
		if w.servers[w.at].feeds.Queries() > 1 {
			t.Error("the control process runs more than its own shard's part")
		}
		return
	}
	t.Error("the stream has not gone on")
}

func TestADeadGatewayHasAnAlarmUntilItIsBack(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	w.hurry.Store(int64(3 * time.Millisecond))
	inBackground(t, w.servers[2].watchControls)
	alarmed := func() bool { return slices.Contains(w.servers[2].watch.Alarmed(), "gateway 1") }
	w.killGateway(1)
	w.eventually("it has an alarm", alarmed)
	if list := must(w.viaGateway(0, viewerToken).AlarmsByDistrict(t.Context(), 5)); !slices.ContainsFunc(list.Alarms, func(a api.Alarm) bool {
		return a.Kind == api.ControlDown && slices.Equal(a.Processes, []string{"gateway 1"})
	}) {
		t.Errorf("the list is %+v", list)
	}
	w.gateways[1].killed.Store(false)
	w.eventually("that has closed", func() bool { return !alarmed() })
}

func TestAGatewayFindsAKeptAnswerWithoutAShardAskingEveryOther(t *testing.T) {
	t.Parallel()
	w := newNation(t, 9)
	c := w.viaGateway(0, operatorToken)
	var ids []string
	for _, distance := range []int{0, 3} {
		note := api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Subregions: strconv.Itoa(w.middleOf(distance)), Keep: "pressure > 80"}
		ids = append(ids, must(c.Note(t.Context(), note)).Kept)
	}
	w.eventually("both are whole", func() bool {
		all := must(c.Kept(t.Context(), ids...))
		return len(all) == 2 && all[0].ID == ids[0] && all[0].State.HasEntries() && all[1].State.HasEntries()
	})
	must(c.KeptAnswer(t.Context(), ids[1]))
	w.mu.Lock()
	defer w.mu.Unlock()
	for call := range w.calls {
		if strings.HasPrefix(call, "-") && strings.Contains(call, "kept") {
			t.Errorf("a shard that holds neither has had the call %q", call)
		}
	}
}

func TestAGatewayLearnsFromTheShardsBesideThatADeadReplicaIsLostToAll(t *testing.T) {
	t.Parallel()
	w := newNation(t, 5)
	for _, s := range w.servers {
		s.watchShardsNearby()
	}
	g := &w.gateways[0]
	if g.twinsAreLostToAll(0) {
		t.Error("it finds so while all are up")
	}
	w.kill(w.plan.ReplicasOf(0)[1])
	w.eventually("every witness has lost the replica", func() bool { return g.twinsAreLostToAll(0) })
	w.kill(w.plan.ReplicasOf(1)[1])
	w.eventually("a silent witness may be with it, behind a cut", func() bool { return !g.twinsAreLostToAll(0) })
}
