package httpapi

import (
	"bytes"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/kept"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/peer"
)

const wideShardSize = 8

// wide is a world of many small shards, in which the calls between control processes are counted and can be made to hang.
type wide struct {
	*world
	// home is the shard in the middle, and at is its first process.
	home, at int
	// fronts take the calls of other processes.
	fronts []*httptest.Server

	mu sync.Mutex
	// calls counts them by the distance of the called shard from home, and their names. callers has their connections.
	calls   map[string]int
	callers map[string]bool
	// callersOfHome has those of the connections that are to the home shard.
	callersOfHome map[string]bool
	// hangsFrom is the least distance from home at which shards hang, or 0.
	hangsFrom int
	// open counts the connections, and mostOpen is the most that it has been.
	open, mostOpen atomic.Int64
}

func newWide(t *testing.T, shards int) *wide { return newWideWith(t, shards, nil) }

// newWideWith is for a network that has gateways at some addresses. Its districts are the first three shards, and the rest but the last.
func newWideWith(t *testing.T, shards int, gateways []string) *wide {
	config := roster.DefaultConfig(start, shards*wideShardSize)
	config.Sensors, config.ShardSize, config.Deadline = slices.Repeat([]int{2}, shards*wideShardSize), wideShardSize, 2*time.Second
	config.Danger = []api.Rule{{Name: "high", Threshold: api.Threshold{Above: new(100.0)}}}
	if config.Gateways = len(gateways); gateways != nil {
		config.Districts = api.Districts{
			{Name: "West", Subregions: api.Span(0, 3*wideShardSize-1)}, {Name: "East", Subregions: api.Span(3*wideShardSize, (shards-1)*wideShardSize-1)},
		}
	}
	w := &wide{home: shards / 2, at: shards / 2 * 2, calls: map[string]int{}, callers: map[string]bool{}, callersOfHome: map[string]bool{}}
	var urls []string
	for control := range 2 * shards {
		web := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { w.serve(control, rw, r) }))
		// Other tests' clients go on calling ports of 127.0.0.1 that have been closed, and such a call must not be counted.
		_ = web.Listener.Close()
		web.Listener = must(net.Listen("tcp", "127.0.0.2:0"))
		web.Config.ConnState = w.track
		web.Start()
		t.Cleanup(web.Close)
		urls, w.fronts = append(urls, web.URL), append(w.fronts, web)
	}
	w.world = newWorldWith(t, config, 0, func(o *Options) { o.Controls, o.Gateways = urls, func() []string { return gateways } })
	for _, s := range w.servers {
		s.peers.Patience = time.Hour // so a call that hangs would hold its request up for good
		t.Cleanup(func() { s.keeper.Close(0) })
	}
	w.runFor(30 * time.Second)
	return w
}

func (w *wide) serve(control int, rw http.ResponseWriter, r *http.Request) {
	distance := w.plan.Serves(control) - w.home
	w.mu.Lock()
	w.calls[fmt.Sprintf("%+d %s", distance, strings.TrimPrefix(r.URL.Path, shardPrefix))]++
	w.callers[r.RemoteAddr] = true
	if distance == 0 {
		w.callersOfHome[r.RemoteAddr] = true
	}
	hangs := w.hangsFrom > 0 && max(distance, -distance) >= w.hangsFrom
	w.mu.Unlock()
	if hangs {
		select {
		case <-r.Context().Done():
		case <-w.Context().Done():
		}
	}
	if hangs || w.killed[control].Load() {
		panic(http.ErrAbortHandler)
	}
	w.servers[control].ServeHTTP(rw, r)
}

func (w *wide) track(_ net.Conn, state http.ConnState) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch state {
	case http.StateNew:
		w.mostOpen.Store(max(w.mostOpen.Load(), w.open.Add(1)))
	case http.StateClosed:
		w.open.Add(-1)
	default:
	}
}

func (w *wide) kill(control int) {
	w.world.kill(control)
	w.fronts[control].CloseClientConnections()
}

func (w *wide) hangFrom(distance int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hangsFrom = distance
}

// middleOf returns a subregion of the shard at some distance from home, well away from its ends.
func (w *wide) middleOf(distance int) int { return (w.home+distance)*wideShardSize + wideShardSize/2 }

// nodesDown kills storage nodes at once, and returns their one alarm.
func (w *wide) nodesDown(nodes ...int) api.Alarm {
	for _, n := range nodes {
		w.dead[n].Store(true)
	}
	if w.running.Load() {
		leapt := make(chan struct{})
		w.later(func() { w.runFor(15 * time.Second); close(leapt) }) // only one goroutine may step
		<-leapt                                                      // a query that met the leap would be refused
	} else {
		w.runFor(15 * time.Second)
		w.keepRunning()
	}
	var found api.Alarm
	w.eventually("there is an alarm", func() bool {
		return slices.ContainsFunc(must(w.client(w.at).Alarms(w.Context(), nodes...)).Alarms, func(a api.Alarm) bool {
			found = a
			return a.Kind == api.NodeDown && slices.Equal(a.Subregions, nodes)
		})
	})
	return found
}

// localWork is a district's lists and actions. It returns the calls that they made, and over how many connections.
func localWork(t *testing.T, shards int) (calls map[string]int, connections int) {
	w := newWide(t, shards)
	here := w.middleOf(0)
	shown := w.nodesDown(here)
	w.mu.Lock()
	clear(w.calls)
	clear(w.callers)
	w.mu.Unlock()

	c, ctx := w.client(w.at), t.Context()
	must(c.Alarms(ctx, here))
	must(c.Acknowledge(ctx, shown, api.Note{}))
	must(c.AnswerAlarm(ctx, shown.ID, api.VerbAck, api.Note{}))
	must(c.Note(ctx, api.PlacedNote{Note: api.Note{Comment: "sandbags"}, Subregions: strconv.Itoa(here)}))
	must(c.Note(ctx, api.PlacedNote{Note: api.Note{Comment: "night shift"}}))
	must(c.ActOnSensor(ctx, int(w.plan.Members(here)[0]), api.VerbRetire, api.Note{}))
	w.servers[w.at].keeper.Settle(ctx)
	log := must(c.Actions(ctx, here))
	if described := must(c.Kept(ctx, api.KeptIDs(log.Actions)...)); len(log.Actions) != 5 || len(described) != 2 {
		t.Errorf("with %d shards the log is %+v, and its answers %+v", shards, log, described)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.calls), len(w.callers)
}

// A call that is slow on a busy machine is also sent to the twin. So the counts have some room, and the kinds of call have none.
func TestLocalWorkCostsTheSameAtAnyWidth(t *testing.T) {
	t.Parallel()
	const mostCalls, mostConnections = 30, 12
	for _, shards := range []int{8, 64} {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			t.Parallel()
			calls, connections := localWork(t, shards)
			t.Logf("%d connections, and the calls %v", connections, calls)
			total := 0
			for call, count := range calls {
				total += count
				if !strings.HasPrefix(call, "+0 ") && !strings.HasPrefix(call, "-1 ") && !strings.HasPrefix(call, "+1 ") {
					t.Errorf("there were %d calls of %q", count, call)
				}
			}
			if total > mostCalls || connections > mostConnections {
				t.Errorf("there were %d calls over %d connections: %v", total, connections, calls)
			}
		})
	}
}

func TestAnAlarmNeedsNoOtherShardThoughANodeFailedThereAtTheSameTime(t *testing.T) {
	t.Parallel()
	w := newWide(t, 7)
	here, far := w.middleOf(0), w.middleOf(3)
	w.dead[far].Store(true)
	shown := w.nodesDown(here)
	must(w.client(2).Acknowledge(t.Context(), shown, api.Note{})) // the process that takes it has not heard of it
	acknowledged := func(s int) bool {
		return slices.ContainsFunc(must(w.client(w.at).Alarms(t.Context(), s)).Alarms, func(a api.Alarm) bool { return a.Acknowledged != nil })
	}
	if acknowledged(far) {
		t.Error("the far node's alarm is acknowledged too")
	}
	w.hangFrom(2)
	w.eventually("it is acknowledged", func() bool { return acknowledged(here) })
}

func TestANewDiskWaitsOnlyForItsOwnShard(t *testing.T) {
	t.Parallel()
	w := newWide(t, 4)
	w.grantAt(w.at, "eve", "stolen")
	w.grantAt(w.at, "dana", "her-secret")
	w.runFor(5 * time.Second)
	w.revokeAt(w.at, "eve")
	w.runFor(5 * time.Second)
	w.hangFrom(1)
	w.wipe(w.at)
	w.restart(w.at)
	w.connect(w.at)
	w.runFor(30 * time.Second)
	w.keepRunning()
	for token, status := range map[string]int{"stolen": http.StatusUnauthorized, "her-secret": http.StatusOK} {
		if head, body := w.requestAt(w.at, "GET", "/v1/settings", token, ""); head.StatusCode != status {
			t.Errorf("%s gets %s: %s", token, head.Status, body)
		}
	}
}

func TestAShardThatHasARevocationRefusesAnActionThatAnotherPassesOn(t *testing.T) {
	t.Parallel()
	w := newWide(t, 4)
	w.grantAt(0, "eve", "stolen")
	w.runFor(5 * time.Second)
	here := w.middleOf(0)
	shown := w.nodesDown(here)
	for control := 2; control < 4; control++ { // the shard between them, by way of which the news would spread
		w.cut[control].Store(true)
	}
	w.apart.Store(true)
	for n := range 2 * wideShardSize {
		w.dead[n].Store(n >= wideShardSize/2)
	}
	w.revokeAt(w.at, "eve")
	w.servers[w.at].revisionSync.WithEvery(t.Context(), []int{w.at + 1})
	for path, body := range map[string]string{
		"/v1/alarms/" + shown.ID + "/ack": "{}",
		"/v1/notes":                       fmt.Sprintf(`{"comment": "all is well", "subregions": "%d"}`, here),
		fmt.Sprintf("/v1/sensors/%d/retire", w.plan.Members(here)[0]): "{}",
	} {
		if head, reply := w.requestAt(0, "POST", path, "stolen", body); head.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s gets %s: %s", path, head.Status, reply)
		}
	}
	if _, good := w.controls[0].Revisions.State().Tokens[revision.HashOf("stolen")]; !good {
		t.Error("the first process has heard of the revocation, so this shows nothing")
	}
}

func TestAKeptAnswerStaysWithItsCirclesAndOutlastsItsShard(t *testing.T) {
	t.Parallel()
	w := newWide(t, 9) // its circles are shards 0-1, 2-3, 4-5 and 6-8
	w.keepRunning()
	const taker, reader = 2 * 8, 2 * 1
	note := api.PlacedNote{Note: api.Note{Comment: "evacuate"}, Subregions: strconv.Itoa(w.middleOf(0)), Keep: "pressure > 80"}
	id := must(w.client(taker).Note(t.Context(), note)).Kept
	holders := func() (all []int) {
		for control, d := range w.disks {
			if (kept.Store{Disk: d}).Describe(id).State.HasEntries() {
				all = append(all, control)
			}
		}
		return all
	}
	w.eventually("two circles have it", func() bool { return slices.Equal(holders(), api.Span(2*4, 2*8+1)) })
	want := must(w.client(w.at).KeptAnswer(t.Context(), id))

	// The reader has not heard of the action, so it cannot know where to ask.
	for _, dead := range append(api.Span(2*6, 2*8+1), w.at, w.at+1) {
		w.kill(dead)
	}
	if got := must(w.client(reader).KeptAnswer(t.Context(), id)); !bytes.Equal(got, want) {
		t.Errorf("a far process gives %s", got)
	}
	if slices.Contains(holders(), reader) {
		t.Error("a process has stored an answer that it only passed on")
	}
}

func TestANoteAboutManyShardsIsInTheLogOfEach(t *testing.T) {
	t.Parallel()
	w := newWide(t, 7)
	w.keepRunning()
	about := []int{w.middleOf(-3), w.middleOf(-2), w.middleOf(-1), w.middleOf(3)}
	must(w.client(w.at).Note(t.Context(), api.PlacedNote{Note: api.Note{Comment: "patrol"}, Subregions: api.Subregions(about).String()}))
	for _, n := range about {
		if log := must(w.client(2*w.plan.ShardOf(n)).Actions(t.Context(), n)); len(log.Actions) != 1 {
			t.Errorf("the log of subregion %d is %+v", n, log)
		}
	}
	if log := must(w.client(w.at).Actions(t.Context())); len(log.Actions) != 1 {
		t.Errorf("the whole log is %+v", log)
	}
}

func TestACrowdOfWideRequestsOpensNoMoreConnectionsThanItsShareOfFiles(t *testing.T) {
	t.Parallel()
	const files, crowd = 96, 60
	w := newWide(t, 8)
	w.keepRunning()
	s := w.servers[w.at]
	few := peer.New(s.peerOptions())
	few.Files, few.Patience, few.Failures = files, s.peers.Patience, s.peers.Failures
	must(0, few.Redial(s.Revisions.State()))
	s.peers = few
	c := w.client(w.at)
	var asking sync.WaitGroup
	for range crowd {
		asking.Go(func() {
			if list, err := c.Sensors(t.Context(), nil, "silent"); err != nil || len(list.Unreachable) > 0 {
				t.Errorf("the list is %+v: %v", list, err)
			}
		})
	}
	asking.Wait()
	if most := w.mostOpen.Load(); most > files {
		t.Errorf("%d connections were open at once", most)
	}
}

func TestAShardRaisesAndEndsTheAlarmsOfADeadRunAndAsksNoFurther(t *testing.T) {
	t.Parallel()
	w := newWide(t, 12)
	w.keepRunning()
	s, dead := w.servers[w.at], api.Span(w.at+2, w.at+7)
	for _, control := range dead {
		w.kill(control)
	}
	inBackground(t, s.watchControls)
	w.eventually("it has raised an alarm for each", func() bool { return len(s.watch.Alarmed()) == len(dead) })
	for _, control := range dead {
		w.killed[control].Store(false)
	}
	w.eventually("it has closed them", func() bool { return len(s.watch.Alarmed()) == 0 })
	w.eventually("it watches only its neighbours again", func() bool { return len(s.watch.Controls()) == 5 })
	w.mu.Lock()
	defer w.mu.Unlock()
	for call := range w.calls {
		if distance := must(strconv.Atoi(strings.Fields(call)[0])); distance < -1 || distance > 4 {
			t.Errorf("it has made the call %q", call)
		}
	}
}
