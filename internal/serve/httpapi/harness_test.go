package httpapi

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
	"example.com/levee/internal/shard/control"
	"example.com/levee/internal/storage"
)

const operatorToken, viewerToken = "operator-token", "viewer-token"

var (
	start     = roster.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))
	authority = keys.Authority{Secret: keys.Secret{1}}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The test network's story. Odd sensors measure pressure, and each subregion has 40.
const (
	subregions = 8
	// lostSensor's reading of period 2, 85 kPa, reaches storage only as a digest.
	lostSensor = 45
	// deadSensor falls silent after period 1.
	deadSensor = 261
	// Storage 3 leaves hiddenSensor's readings out of what it signs.
	hiddenSensor = 131
	// strayingSensor is of subregion 5.
	strayingSensor = 201
)

func valueOf(slot roster.Slot) roster.Value {
	if slot.Sensor == lostSensor || slot.Sensor == hiddenSensor {
		return 850
	}
	return roster.Value(700 + (int(slot.Sensor)*37+int(slot.Period)*11)%200)
}

// world is real storage and control nodes in two shards of two replicas, with
// real HTTP servers. One goroutine runs the nodes, in virtual time.
type world struct {
	testing.TB
	plan     *roster.Plan
	clock    atomic.Int64
	running  atomic.Bool
	ring     *keys.Ring
	storage  []*storage.Node
	controls []*control.Node
	// measure has a sensor take and send a reading.
	measure func(roster.Slot)
	// stepped, if it is set, is called after each step.
	stepped func()
	// disks are the control processes'.
	disks []disk.Disk
	// books has the revisions with which one next starts, if any.
	books   []*revision.Book
	servers []*Server
	web     []*httptest.Server
	killed  []atomic.Bool
	// dead has the storage nodes that are cut off.
	dead []atomic.Bool
	// hung has those that take no message, though their links stay up.
	hung []atomic.Bool
	// grace is how much longer each control process waits for them, as if it were short of CPU.
	grace []atomic.Int64
	// cut has the control processes that reach no storage node and no peer.
	cut []atomic.Bool
	// apart keeps the control processes' links to each other down.
	apart atomic.Bool
	// twinsApart silently loses what the replicas of a shard send each other.
	twinsApart atomic.Bool
	// unaudited loses every statement, so that a process which starts does not catch up.
	unaudited atomic.Bool
	// noRecords loses every batch of an office log on its way to control 0.
	noRecords atomic.Bool
	// noPosts loses every batch of instruments' readings on its way to control 1, which leads no storage node.
	noPosts atomic.Bool
	// noSegments loses every sealed segment on its way to control 0.
	noSegments atomic.Bool
	// strayed has strayingSensor report in subregion 6, and keeps that log's batches from control 3.
	strayed atomic.Bool
	// skew is how far each control process's clock is ahead.
	skew []atomic.Int64

	// inquiries counts those on their way from control 0 to storage 0.
	inquiries, mostInquiries atomic.Int32

	mu     sync.Mutex
	events []func()
	// hurry is added to each step of a running world.
	hurry atomic.Int64
	// paced has virtual time keep up with real time. On a busy machine it otherwise falls behind, and a request that
	// must wait out one of the nodes' deadlines then loses to its server's patience, which is in real time.
	paced atomic.Bool
}

func (w *world) now() roster.Time { return roster.Time(w.clock.Load()) }

func (w *world) clockOf(control int) roster.Time {
	return w.now() + roster.Time(w.skew[control].Load())
}

func (w *world) later(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, f)
}

type port struct {
	*world
	from message.Addr
}

func (p port) Send(to message.Addr, m *message.Message) {
	if m.Answer != nil && p.unaudited.Load() || p.strayed.Load() && to == message.ControlAddr(3) && hasBatchesOf(m, 6) {
		return
	}
	if to.Role == message.Storage && to.Index < len(p.hung) && p.hung[to.Index].Load() {
		return
	}
	if p.twinsApart.Load() && p.from.Role == to.Role && p.plan.Serves(p.from.Index) == p.plan.Serves(to.Index) {
		return
	}
	if p.noRecords.Load() && to == message.ControlAddr(0) && slices.ContainsFunc(m.SignedBatches(), func(b *signedlog.Batch) bool { return b.Log.Office }) {
		return
	}
	if p.noPosts.Load() && to == message.ControlAddr(1) && slices.ContainsFunc(m.SignedBatches(), func(b *signedlog.Batch) bool { return b.Log.Bulk(b.Head.Incarnation) }) {
		return
	}
	if p.noSegments.Load() && to == message.ControlAddr(0) && m.SegmentReply != nil && len(m.SegmentReply.Bytes) > 0 {
		return
	}
	counted := m.Inquiry != nil && p.from.Index == 0 && to == message.StorageAddr(0)
	if counted { // control 0 sends under its lock
		p.mostInquiries.Store(max(p.mostInquiries.Load(), p.inquiries.Add(1)))
	}
	p.later(func() {
		if counted {
			p.inquiries.Add(-1)
		}
		if p.reachable(p.from) && p.reachable(to) && (!p.apart.Load() || p.from.Role != to.Role) {
			p.node(to).Receive(p.timeAt(to), p.from, p.tamper(to, m))
		} else {
			p.node(p.from).Disconnected(p.timeAt(p.from), to)
		}
	})
}

func hasBatchesOf(m *message.Message, subregion int) bool {
	if m.Relay != nil {
		m = m.Relay.Message
	}
	return m.Push != nil && m.Push.Log.Subregion == subregion || m.Batches != nil && m.Batches.Fetch.Log.Subregion == subregion
}

func (w *world) reachable(a message.Addr) bool {
	if a.Role == message.Control {
		return a.Index < len(w.cut) && !w.cut[a.Index].Load() // nobody starts those that growth adds
	}
	return a.Index < len(w.dead) && !w.dead[a.Index].Load()
}

func (w *world) node(a message.Addr) message.Node {
	if a.Role == message.Control {
		return w.controls[a.Index]
	}
	return w.storage[a.Index]
}

func (w *world) timeAt(a message.Addr) roster.Time {
	if a.Role == message.Control {
		return w.clockOf(a.Index)
	}
	return w.now()
}

// connect brings up a control process's links.
func (w *world) connect(control int) {
	addr := message.ControlAddr(control)
	for i, n := range w.storage {
		if w.plan.Reaches(control, i) {
			n.Connected(start, addr)
			w.controls[control].Connected(start, message.StorageAddr(i))
		}
	}
	for _, peer := range w.plan.PeersOf(control) {
		w.controls[control].Connected(start, message.ControlAddr(peer))
	}
}

// tamper has storage 3 write its statements out in full, without hiddenSensor's rows.
func (p port) tamper(to message.Addr, m *message.Message) *message.Message {
	liar := message.StorageAddr(3)
	if to == liar && m.Inquiry != nil {
		return &message.Message{Inquiry: &message.Inquiry{Inquiry: m.Inquiry.Inquiry}}
	}
	if p.from != liar || m.Answer == nil || m.Answer.Statement == nil {
		return m
	}
	s := must(signedlog.OpenStatement(m.Answer.Statement, p.storage[3].Public))
	s.Rows = slices.DeleteFunc(s.Rows, func(r signedlog.Row) bool { return r.Sensor == hiddenSensor })
	return &message.Message{Answer: &message.Answer{ID: m.Answer.ID, Statement: s.Sign(authority.Storage(3).Signer)}}
}

func (w *world) disk(synced func(pending uint64)) disk.Disk {
	d := disk.NewMemory()
	d.OnSync = func(pending uint64) { w.later(func() { synced(pending) }) }
	return d
}

// newWorld returns a network that has run for a while. adjust may change each server's options.
func newWorld(t testing.TB, age time.Duration, adjust ...func(*Options)) *world {
	t.Helper()
	return newWorldOf(t, 2, age, adjust...)
}

// newWorldOf divides the four control processes among so many shards.
func newWorldOf(t testing.TB, shards int, age time.Duration, adjust ...func(*Options)) *world {
	t.Helper()
	return newWorldWith(t, worldConfig(shards), age, adjust...)
}

func worldConfig(shards int) roster.Config {
	config := roster.DefaultConfig(start, subregions)
	config.Sensors, config.ShardSize, config.Deadline = slices.Repeat([]int{40}, subregions), subregions/shards, 2*time.Second
	config.Replicas = 4 / shards
	// Half of the readings are above 80 kPa, which is usual here.
	config.Danger = []api.Rule{{Name: "high", Threshold: api.Threshold{Above: new(100.0)}}}
	config.Stretches = api.Stretches{{Name: "Pump house", Subregions: api.Span(3, 4)}}
	return config
}

func newWorldWith(t testing.TB, config roster.Config, age time.Duration, adjust ...func(*Options)) *world {
	t.Helper()
	w := &world{TB: t, plan: must(roster.NewPlan(config)), ring: authority.Ring()}
	w.measure = w.measureUsual
	w.clock.Store(int64(start))
	controls, nodes := w.plan.Controls(), w.plan.Subregions()
	w.books, w.killed, w.cut = make([]*revision.Book, controls), make([]atomic.Bool, controls), make([]atomic.Bool, controls)
	w.grace, w.skew = make([]atomic.Int64, controls), make([]atomic.Int64, controls)
	w.dead, w.hung = make([]atomic.Bool, nodes), make([]atomic.Bool, nodes)
	public := authority.Public(roster.Span{Last: nodes - 1})
	for i := range nodes {
		w.storage = append(w.storage, must(storage.Open(start, storage.Options{
			Plan: w.plan.Copy(), Index: i, Keys: authority.Storage(i), Public: public, Incarnation: signedlog.Incarnation(i + 1), Revisions: newBook(),
			Disk: w.disk(func(pending uint64) { w.storage[i].Synced(w.now(), pending) }),
			Out:  port{w, message.Addr{Role: message.Storage, Index: i}}, Air: func(roster.Time, []report.Receipt) {},
		})))
	}
	var urls []string
	for i := range w.plan.Controls() {
		w.disks = append(w.disks, w.disk(func(pending uint64) { w.controls[i].Synced(w.clockOf(i), pending) }))
		w.controls = append(w.controls, w.openControl(i, 0))
		w.web = append(w.web, httptest.NewUnstartedServer(nil))
		urls = append(urls, "http://"+w.web[i].Listener.Addr().String())
	}
	for i := range w.controls {
		w.connect(i)
	}
	for w.now().Sub(start) < age {
		w.step(longestStep)
	}
	if age > 0 {
		w.keepRunning()
	}
	w.servers = make([]*Server, len(w.web))
	for i, web := range w.web {
		o := Options{Plan: w.plan, Index: i, Node: w.controls[i], Authority: authority, Controls: urls, Token: operatorToken, ViewerToken: viewerToken,
			Now: func() roster.Time { return w.clockOf(i) }}
		for _, f := range adjust {
			f(&o)
		}
		w.servers[i] = must(New(o))
		web.Config.Handler = http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if w.killed[i].Load() {
				panic(http.ErrAbortHandler)
			}
			w.servers[i].ServeHTTP(rw, r)
		})
		web.Start()
		t.Cleanup(web.Close)
	}
	t.Cleanup(w.closeLinks)
	return w
}

// closeLinks comes before the web servers are closed, which wait for every request.
func (w *world) closeLinks() {
	for _, s := range w.servers {
		s.Close()
	}
}

func (w *world) openControl(i, restarts int) *control.Node {
	return must(control.Open(w.clockOf(i), control.Options{
		Plan: w.plan, Index: i, Authority: authority, Incarnation: signedlog.Incarnation(i+1)<<40 + signedlog.Incarnation(restarts), Revisions: cmp.Or(w.books[i], newBook()),
		Disk: w.disks[i], Out: port{w, message.ControlAddr(i)}, Grace: func() time.Duration { return time.Duration(w.grace[i].Load()) },
	}))
}

// kill has a control process break every connection. It keeps its port, which another test's server could take.
func (w *world) kill(control int) {
	w.killed[control].Store(true)
	w.web[control].CloseClientConnections()
}

const longestStep = 100 * time.Millisecond

// smoothStep is how often replicas speak. After uneven steps that are longer, one can take the other for silent, and itself for stranded.
const smoothStep = 50 * time.Millisecond

// mostSlowdown bounds how much slower than real time a world runs that is not paced. A test may rely on little time passing between two requests.
const mostSlowdown = 4

func (w *world) keepRunning() (stop func()) {
	var stepping sync.WaitGroup
	w.running.Store(true)
	stepping.Go(func() {
		for last := time.Now(); w.running.Load(); {
			due := time.Since(last)
			if !w.paced.Load() {
				due /= mostSlowdown
			}
			last = time.Now()
			for due = max(time.Millisecond, min(due.Truncate(time.Millisecond), longestStep)); due > 0; due -= smoothStep {
				w.step(min(due, smoothStep) + time.Duration(w.hurry.Load()))
			}
			time.Sleep(time.Millisecond)
		}
	})
	stop = func() {
		w.running.Store(false)
		stepping.Wait()
	}
	w.Cleanup(stop)
	return stop
}

func (w *world) step(d time.Duration) {
	before, now := w.now(), roster.Time(w.clock.Add(int64(d)))
	for id := range roster.SensorID(w.plan.Enrolled()) {
		if period := w.plan.LastDue(id, now); period > w.plan.LastDue(id, before) || before == start && period == 0 {
			w.measure(roster.Slot{Sensor: id, Period: period})
		}
	}
	for _, n := range w.storage {
		if n.Due() <= now {
			n.Tick(now)
		}
	}
	for i, n := range w.controls {
		n.Tick(w.clockOf(i))
	}
	for {
		w.mu.Lock()
		events := w.events
		w.events = nil
		w.mu.Unlock()
		if len(events) == 0 {
			break
		}
		for _, event := range events {
			event()
		}
	}
	if w.stepped != nil {
		w.stepped()
	}
}

func delivered(slot roster.Slot) bool {
	return slot != roster.Slot{Sensor: lostSensor, Period: 2} && (slot.Sensor != deadSensor || slot.Period <= 1)
}

func (w *world) measureUsual(slot roster.Slot) {
	home, _ := w.plan.Home(slot.Sensor)
	if slot.Sensor == strayingSensor && w.strayed.Load() {
		home++
	}
	r := report.Report{Header: report.Header{Slot: slot, Subregion: home, X: 128, HasReading: true, Value: valueOf(slot)}}
	if slot.Sensor == lostSensor && !delivered(slot) {
		r.Earlier, r.HasReading, r.Value = []report.Claim{r.Claim(w.plan)}, false, 0
	} else if !delivered(slot) {
		return
	}
	w.storage[home].Hear(w.now(), r.Encode(w.plan, w.ring.For(slot.Sensor)))
}

// silence has some sensors of a running world report no more. A report would end a sensor's retirement.
func (w *world) silence(sensors ...roster.SensorID) {
	w.later(func() {
		w.measure = func(slot roster.Slot) {
			if !slices.Contains(sensors, slot.Sensor) {
				w.measureUsual(slot)
			}
		}
	})
}

// produced returns the rows that an answer to a query with a fixed window must have.
func (w *world) produced(q api.Query) []api.Reading {
	rows := []api.Reading{}
	for _, s := range q.Subregions {
		first := len(rows)
		for _, id := range w.plan.Members(s)[:w.plan.Sensors[s]] {
			for period := range w.plan.LastDue(id, w.now()) + 1 {
				slot := roster.Slot{Sensor: id, Period: period}
				r := api.Reading{Sensor: int(id), Subregion: s, Time: w.plan.TimeOf(slot).Stamp(), Value: valueOf(slot).Float(), KM: w.plan.KM(s, 128)}
				if delivered(slot) && w.plan.Kind(id).String() == q.Kind && q.Matches(r.Value) && q.From < r.Time && r.Time <= q.To {
					rows = append(rows, r)
				}
			}
		}
		slices.SortStableFunc(rows[first:], func(a, b api.Reading) int { return int(a.Time - b.Time) })
	}
	return rows
}

// alarming is a query about the first two minutes.
func alarming(first, last int) api.Query {
	return api.Query{Kind: "pressure", Above: new(80.0), Subregions: api.Span(first, last), From: start.Stamp(), To: start.Add(2 * time.Minute).Stamp()}
}

func (w *world) client(controls ...int) *client.Client {
	config := client.Config{Token: operatorToken, Patience: time.Minute}
	for _, i := range controls {
		config.Servers = append(config.Servers, w.web[i].URL)
	}
	c := must(client.New(config))
	w.Cleanup(c.Close)
	return c
}

// head is a response whose body has been read.
type head struct {
	Status        string
	StatusCode    int
	Header        http.Header
	ContentLength int64
}

// request sends one to control 0.
func (w *world) request(method, path, token, body string) (head, string) {
	return w.requestAt(0, method, path, token, body)
}

func (w *world) requestAt(control int, method, path, token, body string) (head, string) {
	req := must(http.NewRequestWithContext(w.Context(), method, w.web[control].URL+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	req.Header.Set("Content-Type", "application/json")
	resp, err := w.web[control].Client().Do(req)
	if err != nil {
		w.Fatal(err)
	}
	defer resp.Body.Close()
	return head{resp.Status, resp.StatusCode, resp.Header, resp.ContentLength}, string(must(io.ReadAll(resp.Body)))
}

// eventually waits for something that the nodes do in their own time. On a busy machine that
// passes slowly, so unless it stands still they are given at least half of the minute.
func (w *world) eventually(what string, done func() bool) {
	w.Helper()
	for began, from := time.Now(), w.now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute && (!w.running.Load() || w.now().Sub(from) > time.Minute/2) {
			w.Fatalf("still waiting until %s", what)
		}
	}
}
