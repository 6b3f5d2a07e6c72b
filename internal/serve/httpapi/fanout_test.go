package httpapi

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/problems"
)

// tapped is a world in which the calls between control processes are counted, and their replies can be held up.
type tapped struct {
	*world
	mu sync.Mutex
	// served counts the replies that have been made.
	served map[endpoint]int
	held   map[endpoint]chan struct{}
	// diverted, if set, is served by the next process, as when the caller has turned to that.
	diverted atomic.Pointer[endpoint]
}

// endpoint is a path at a control process.
type endpoint struct {
	control int
	path    string
}

func answersAt(control int) endpoint { return endpoint{control, shardPrefix + join.AnswerKind} }

// newTapped has each process wait for the others however long they take.
func newTapped(t *testing.T, shards int) *tapped {
	w := &tapped{served: map[endpoint]int{}, held: map[endpoint]chan struct{}{}}
	var urls []string
	for control := range 4 {
		web := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { w.serve(control, rw, r) }))
		t.Cleanup(web.Close)
		urls = append(urls, web.URL)
	}
	w.world = newWorldOf(t, shards, settled, func(o *Options) { o.Controls = urls })
	for control, s := range w.servers {
		s.peers.Patience, s.lists.mostWait = time.Minute, time.Hour
		for kind, answer := range s.questions {
			s.questions[kind] = w.tap(endpoint{control, shardPrefix + kind}, answer)
		}
	}
	return w
}

// tap returns what answers a question in place of a control process.
func (w *tapped) tap(at endpoint, answer question) question {
	return func(s *Server, c *call, body []byte) ([]byte, error) {
		if from := w.diverted.Load(); from != nil && *from == at {
			s = w.servers[at.control+1]
		}
		reply, err := answer(s, c, body)
		c.permit.Rest()
		w.pass(c.Context(), at)
		return reply, err
	}
}

func (w *tapped) serve(control int, rw http.ResponseWriter, r *http.Request) {
	if w.killed[control].Load() {
		panic(http.ErrAbortHandler)
	}
	if r.URL.Path == linkPath {
		w.servers[control].ServeHTTP(rw, r)
		return
	}
	reply := httptest.NewRecorder()
	w.servers[control].ServeHTTP(reply, r)
	w.pass(r.Context(), endpoint{control, r.URL.Path})
	maps.Copy(rw.Header(), reply.Header())
	rw.WriteHeader(reply.Code)
	_, _ = reply.Body.WriteTo(rw)
}

// pass counts a reply, and returns once it may be sent.
func (w *tapped) pass(ctx context.Context, at endpoint) {
	w.mu.Lock()
	w.served[at]++
	held := w.held[at]
	w.mu.Unlock()
	if held != nil {
		select {
		case <-held:
		case <-ctx.Done():
		}
	}
}

func (w *tapped) count(at endpoint) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.served[at]
}

func (w *tapped) hold(at endpoint) (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held := make(chan struct{})
	w.held[at], release = held, sync.OnceFunc(func() { close(held) })
	w.Cleanup(release)
	return release
}

// begin sends a query, and returns what waits for its answer.
func (w *tapped) begin(c *client.Client, q api.Query) func() *api.Answer {
	answer := sync.OnceValues(func() (*api.Answer, error) { return c.Query(w.Context(), q) })
	go answer() //nolint:errcheck // the caller gets it
	return func() *api.Answer { return must(answer()) }
}

func TestNoQueryTakesAReplyWhoseProbeWasSentBeforeItArrived(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	q, release := api.Query{Kind: "pressure", Above: new(80.0), Last: time.Minute}, w.hold(answersAt(2))
	first := w.begin(w.client(0), q)
	w.eventually("the shard has probed", func() bool { return w.count(answersAt(2)) == 1 })
	w.dead[5].Store(true)
	var later []func() *api.Answer
	for range 3 {
		later = append(later, w.begin(w.client(0), q))
	}
	w.eventually("some have left", func() bool { return w.count(answersAt(2)) > 1 })
	if release(); first().Subregions[5].Label != api.Complete {
		t.Fatalf("before the node died: %+v", first().Subregions[5])
	}
	for _, answer := range later {
		if parts := answer().Subregions; parts[5].Label != api.Unavailable || parts[0].Label != api.Complete {
			t.Errorf("after it died: %+v", parts)
		}
	}
}

func TestQueriesThatWaitTogetherGetTheirOwnAnswers(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	c, release := w.client(0), w.hold(answersAt(3))
	var queries []api.Query
	var answers []func() *api.Answer
	var asked []api.Time
	for i := range 24 {
		q := alarming(0, 7)
		if q.Above, q.To = new(80+float64(i%2)), q.To-api.Time(i%3*7000); i >= 12 {
			q.From, q.To, q.Last = 0, 0, time.Minute
		}
		queries, asked, answers = append(queries, q), append(asked, w.now().Stamp()), append(answers, w.begin(c, q))
	}
	w.eventually("each kind has been sent", func() bool { return w.count(answersAt(3)) >= 8 })
	release()
	for i, q := range queries {
		a := answers[i]()
		if *a.Query.Above != *q.Above || slices.ContainsFunc(a.Readings, func(r api.Reading) bool { return !q.Matches(r.Value) }) ||
			q.Last != 0 && (a.To < asked[i] || a.To-a.From != 60_000) || q.Last == 0 && (a.To != q.To || !reflect.DeepEqual(a.Readings, w.produced(q))) {
			t.Errorf("%v, asked at %v, has %d rows from %v to %v", q.Values(), asked[i], len(a.Readings), a.From, a.To)
		}
	}
}

func TestASlowShardHoldsUpNeitherOtherSubregionsNorTheDutyEngineer(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	w.hold(answersAt(3))
	viewer := must(client.New(client.Config{Servers: []string{w.web[0].URL}, Token: viewerToken}))
	w.begin(viewer, alarming(0, 7))
	w.eventually("it has been sent", func() bool { return w.count(answersAt(3)) == 1 })
	if q := alarming(0, 5); !reflect.DeepEqual(w.begin(viewer, q)().Readings, w.produced(q)) {
		t.Error("the other shards' rows are wrong")
	}
	w.begin(w.client(0), alarming(0, 7))
	w.eventually("the query on duty has been sent too", func() bool { return w.count(answersAt(3)) == 2 })
}

func TestAQueryThatAShardRefusesSpoilsNoOtherThatWaitsWithIt(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	s, release := w.servers[0], w.hold(answersAt(3))
	q := must(s.resolve(alarming(0, 7)))
	var asking sync.WaitGroup
	for _, limit := range []int{maxEntries, 1, maxEntries} {
		asking.Go(func() {
			a, err := s.answerSharing(callWith(t.Context(), plenty), q, nil, limit)
			if limit == 1 && statusOf(err) != http.StatusBadRequest || limit > 1 && (err != nil || !reflect.DeepEqual(a.Readings, w.produced(alarming(0, 7)))) {
				t.Errorf("with room for %d entries: %v", limit, err)
			}
		})
	}
	w.eventually("both kinds have been sent", func() bool { return w.count(answersAt(3)) >= 2 })
	release()
	asking.Wait()
}

func TestListsThatWaitTogetherShareARoundThatBeginsAfterThem(t *testing.T) {
	t.Parallel()
	w := newTapped(t, 4)
	records := endpoint{3, shardPrefix + shardActions.name}
	release := w.hold(records)
	var asking sync.WaitGroup
	asking.Go(func() { must(w.client(0).FindActions(t.Context(), api.ActionQuery{Page: &api.Page{Limit: 10}})) })
	w.eventually("the shard has replied", func() bool { return w.count(records) == 1 })
	must(w.client(3).ActOnSensor(t.Context(), deadSensor, "retire", api.Note{By: "ann"}))
	for range 5 {
		asking.Go(func() {
			if list := must(w.client(0).FindActions(t.Context(), api.ActionQuery{Page: &api.Page{Limit: 10}})); len(list.Actions) != 1 {
				t.Errorf("a list that was asked for after the action has %+v", list)
			}
		})
	}
	w.eventually("they wait", func() bool { return w.servers[0].lists.actions.Waiting() == 5 })
	release()
	if asking.Wait(); w.count(records) != 2 {
		t.Errorf("the shard had %d requests", w.count(records))
	}
}

func TestASettingIsTakenUpInPlace(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	s, stretches := w.servers[0], api.Stretches{{Name: "Sluice", Subregions: api.Span(0, 1)}}
	amendment := roster.Amendment{Edition: 1, Retention: time.Minute, Stretches: &stretches, Webhook: authority.SealWebhook("https://example.com/hook")}
	if err := s.Node.Revisions.Revise(rootKey, nil, revision.Change{Amend: &amendment}); err != nil {
		t.Fatal(err)
	}
	if got := must(w.client(0).Settings(t.Context())); got.Edition != 1 || got.Retention != api.Duration(time.Minute) || s.webhook.Address() != "https://example.com/hook" {
		t.Errorf("the settings are %+v", got)
	}
	if reply, body := w.request(http.MethodGet, "/v1/readings?kind=pressure&last=40s&subregions=Sluice", operatorToken, ""); reply.Header.Get(api.LabelHeader) != string(api.Complete) {
		t.Errorf("the new stretch gives %.300s", body)
	}
	if a := must(w.client(0).Query(t.Context(), alarming(0, 0))); a.Label != api.Unavailable {
		t.Errorf("a window beyond the new retention is %s", a.Label)
	}
	for until := w.now().Add(time.Second / 2); w.now() < until; time.Sleep(time.Millisecond) {
		if s.Node.MustReopen(w.now()) {
			t.Fatal("it restarts")
		}
	}
}

func TestAnOverloadedShardCostsOnlyItsOwnPartsWhileItIsOneOfAFew(t *testing.T) {
	t.Parallel()
	w := newWorldOf(t, 4, settled)
	c := w.client(0)
	w.servers[3].gate = gateOf(0, plenty)
	if a := must(c.Query(t.Context(), alarming(0, 7))); a.Subregions[7].Label != api.Unavailable || !reflect.DeepEqual(a.Readings, w.produced(alarming(0, 5))) {
		t.Errorf("with one of four: %+v", a.Subregions)
	}
	if _, err := c.Query(t.Context(), alarming(4, 7)); problems.OverloadIn(err) == nil {
		t.Errorf("with one of two: %v", err)
	}
	w.servers[2].gate = gateOf(0, plenty)
	if _, err := c.Query(t.Context(), alarming(0, 7)); problems.OverloadIn(err) == nil {
		t.Errorf("with two of four: %v", err)
	}
}

func TestSeveralClientsAreNotToldThatTheyAskTooMuch(t *testing.T) {
	t.Parallel()
	s := newWorld(t, settled).servers[0]
	s.gate = gateOf(64, plenty)
	for name, want := range map[string]int{"greedy": http.StatusTooManyRequests, message.SeveralClients: http.StatusServiceUnavailable} {
		var held []*admit.Permit
		for {
			permit, err := s.gate.Enter(admit.Client{Name: shardPrefix + join.AnswerKind + " " + name})
			if err != nil {
				break
			}
			held = append(held, permit)
		}
		q := &message.Question{Kind: join.AnswerKind, Client: message.Client{Name: name}}
		if p := (shardEnd{s}).Answer(t.Context(), q, nil); p == nil || p.Status != want || p.Type != api.OverloadProblem {
			t.Errorf("%s: %v", name, p)
		}
		for _, permit := range held {
			permit.Leave()
		}
	}
}

func TestALinkIsOnlyForTheNetworksOwnProcesses(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for token, want := range map[string]int{"wrong": http.StatusUnauthorized, viewerToken: http.StatusForbidden} {
		body, sender := io.Pipe()
		_, err := must(client.New(client.Config{Servers: []string{w.web[0].URL}, Token: token})).Duplex(t.Context(), linkPath, body)
		if sender.Close(); statusOf(err) != want {
			t.Errorf("with the token %q: %v", token, err)
		}
	}
}

func TestALinkThatCarriesNonsenseIsClosed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for _, sent := range []string{"\xff\xff\xff\xff", "\x00\x00\x00\x02{}"} {
		body, sender := io.Pipe()
		up := must(w.client(0).Duplex(t.Context(), linkPath, body))
		must(sender.Write([]byte(sent)))
		if got, _ := io.ReadAll(up); len(got) > 0 {
			t.Errorf("%q is answered by %q", sent, got)
		}
		sender.Close()
	}
	if a := must(w.client(2).Query(t.Context(), alarming(0, 0))); a.Label != api.Complete {
		t.Errorf("afterwards the shard gives %+v", a.Subregions)
	}
}

func TestTheWaitForOneShardDoesNotGrowWithTheNation(t *testing.T) {
	s := &Server{Options: Options{Plan: must(roster.NewPlan(roster.DefaultConfig(start, 5000)))}}
	allowed := func(subregions int, each time.Duration) time.Duration {
		return slowestSplit * s.costOfSlowest(&query.Query{Subregions: api.Span(0, subregions-1)}, each*time.Duration(subregions))
	}
	if nation := allowed(5000, partCost+latestCost); nation > 3*time.Second {
		t.Errorf("the latest readings of a million sensors wait %v for a shard's work", nation)
	}
	if alone := allowed(200, time.Millisecond); alone != slowestSplit*200*time.Millisecond || allowed(5000, time.Millisecond) < alone {
		t.Errorf("long work has %v at one shard, and %v at each of many", alone, allowed(5000, time.Millisecond))
	}
}
