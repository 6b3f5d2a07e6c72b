package webhook

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
)

const secret = "whsec_MDEyMzQ1Njc4OWFiY2RlZjAxMjM0NTY3ODlhYmNkZWY="

// receiver stands in for the network, so that these tests run in virtual time. It drops repeats by id, and checks what holds of every post.
type receiver struct {
	*testing.T

	mu sync.Mutex
	// reply may refuse a post, or take its time.
	reply    func(w http.ResponseWriter, r *http.Request, n *api.Notice)
	attempts []time.Time
	bodies   map[string]string
	// taken counts the posts of each id that it has accepted. events has the first of each.
	taken  map[string]int
	events []event
	read   int
}

type event struct {
	api.Notice
	at time.Time
}

func newReceiver(t *testing.T) *receiver {
	return &receiver{T: t, bodies: map[string]string{}, taken: map[string]int{}}
}

func inVirtualTime(t *testing.T, test func(*receiver)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(newReceiver(t)) })
}

func (rc *receiver) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	verifier, _ := standardwebhooks.NewWebhook(secret)
	var n api.Notice
	if err := verifier.Verify(body, r.Header); err != nil || json.Unmarshal(body, &n) != nil || len(body) >= 20_000 {
		rc.Errorf("a post of %d bytes: %v", len(body), err)
	}
	rc.mu.Lock()
	if first, seen := rc.bodies[n.ID]; seen && first != string(body) {
		rc.Errorf("one id came with %s and %s", first, body)
	}
	rc.bodies[n.ID], rc.attempts = string(body), append(rc.attempts, time.Now())
	reply, w := rc.reply, httptest.NewRecorder()
	rc.mu.Unlock()
	if reply != nil {
		reply(w, r, &n)
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	// With this status it has acted on the post, and the reply is lost.
	if (w.Code == http.StatusOK || w.Code == http.StatusGatewayTimeout) && r.Context().Err() == nil {
		if rc.taken[n.ID]++; rc.taken[n.ID] == 1 {
			rc.events = append(rc.events, event{n, time.Now()})
		}
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func (rc *receiver) replyWith(reply func(w http.ResponseWriter, r *http.Request, n *api.Notice)) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	rc.reply = reply
}

func (rc *receiver) answer(status int) {
	rc.replyWith(func(w http.ResponseWriter, _ *http.Request, _ *api.Notice) { w.WriteHeader(status) })
}

// limit has it take so many posts a second, and put off the rest.
func (rc *receiver) limit(perSecond float64) {
	allowance, last := 0.0, time.Now()
	rc.replyWith(func(w http.ResponseWriter, _ *http.Request, _ *api.Notice) {
		rc.mu.Lock()
		defer rc.mu.Unlock()
		if allowance, last = min(perSecond, allowance+perSecond*time.Since(last).Seconds()), time.Now(); allowance < 1 {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusTooManyRequests)
		} else {
			allowance--
		}
	})
}

// news returns the events since the last call.
func (rc *receiver) news() []event {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	news := slices.Clone(rc.events[rc.read:])
	rc.read = len(rc.events)
	return news
}

// expect waits, and then compares the news with a text such as "a opened, b closed".
func (rc *receiver) expect(wait time.Duration, want string) {
	rc.Helper()
	time.Sleep(wait)
	var got []string
	for _, e := range rc.news() {
		got = append(got, e.Alarm.ID+" "+e.Event)
	}
	if strings.Join(got, ", ") != want {
		rc.Errorf("the receiver hears %q, want %q", got, want)
	}
}

// words is a Record.
type words struct {
	mu    sync.Mutex
	notes map[string][]byte
}

func (ws *words) EachWord(visit func([]byte)) {
	for _, note := range ws.copy().notes {
		visit(note)
	}
}

func (ws *words) SetWord(alarm string, note []byte) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.notes[alarm] = note; note == nil {
		delete(ws.notes, alarm)
	}
}

func (ws *words) copy() *words {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return &words{notes: maps.Clone(ws.notes)}
}

// replica is a control process. Its fields are changed only while it is stopped, but for those that the lock covers.
type replica struct {
	rc       *receiver
	disk     *words
	path     string
	rank     int
	era      int
	eraBegan api.Time
	began    api.Time
	sender   *Sender
	stop     func()

	mu     sync.Mutex
	alarms map[string]*api.Alarm
	desks  []Desk
}

func (rc *receiver) newReplica() *replica {
	return &replica{rc: rc, disk: &words{notes: map[string][]byte{}}, alarms: map[string]*api.Alarm{}}
}

func (p *replica) start() *replica {
	p.desks = []Desk{{URL: "http://127.0.0.1/hook" + p.path, Secret: secret, Record: p.disk, Wants: func(*api.Alarm) bool { return true }}}
	var err error
	p.sender, err = New(Options{Origin: Origin{Rank: p.rank}, View: p.view, Hold: 1300 * time.Millisecond, Count: func(Outcome) {}, Log: slog.New(slog.DiscardHandler), Desks: func() []Desk {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.desks
	}})
	if err != nil {
		p.rc.Fatal(err)
	}
	p.sender.transport = p.rc
	ctx, cancel := context.WithCancel(p.rc.Context())
	var running sync.WaitGroup
	running.Go(func() { p.sender.Run(ctx) })
	p.stop = func() { cancel(); running.Wait() }
	p.rc.Cleanup(p.stop)
	return p
}

func (p *replica) view() View {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := maps.Clone(p.alarms)
	v := View{Now: present(), Era: p.era, EraBegan: p.eraBegan, Began: p.began, Find: func(id string) *api.Alarm { return all[id] },
		Foreign: func(id string) bool { return id == "foreign" }}
	for _, a := range all {
		if a.Closed == nil || time.Since(a.Closed.UTC()) < Recent {
			v.Alarms = append(v.Alarms, a)
		}
	}
	return v
}

func present() api.Time { return api.Time(time.Now().UnixMilli()) }

// shard is replicas that have the same records.
type shard []*replica

func (rc *receiver) newShard() shard {
	return shard{rc.newReplica().start(), rc.newReplica().start()}
}

// edit changes an alarm, and opens it first as a node-down if it is new.
func (sh shard) edit(id string, edits ...func(*api.Alarm)) {
	now := present()
	for _, p := range sh {
		p.mu.Lock()
		a := api.Alarm{ID: id, Kind: api.NodeDown, Opened: now, Raised: now, Subregions: []int{1}, Affected: []int{1}}
		if was := p.alarms[id]; was != nil {
			a = *was
		}
		a.Version++
		for _, edit := range edits {
			edit(&a)
		}
		p.alarms[id] = &a
		p.mu.Unlock()
	}
}

func danger(level api.Level, step int) func(*api.Alarm) {
	return func(a *api.Alarm) { a.Kind, a.Level, a.Step = api.Danger, level, step }
}

func asks(a *api.Alarm) { a.Raised, a.Acknowledged = present(), nil }

func spreads(a *api.Alarm) {
	asks(a)
	a.Affected = append(slices.Clip(a.Affected), len(a.Affected)+1)
	a.Subregions = a.Affected
}

func eases(a *api.Alarm) { a.Subregions = a.Subregions[:max(1, len(a.Subregions)-1)] }

func acknowledged(a *api.Alarm) {
	a.Acknowledged = &api.Action{At: present(), What: api.VerbAck}
	a.Acknowledgements = append(slices.Clip(a.Acknowledgements), *a.Acknowledged)
}

func closes(a *api.Alarm) { a.Closed = new(present()) }

func reopens(a *api.Alarm) { a.Closed = nil }
