package httpapi

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/serve/paging"
)

// pager keeps the last notice about each alarm, and drops repeats by id.
type pager struct {
	*httptest.Server
	mu   sync.Mutex
	seen map[string]bool
	last map[string]api.Notice
	// secret, if set, is the key of the only signatures that it heeds.
	secret string
}

func (p *pager) checkWith(secret string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.secret = secret
}

func newPager(t *testing.T) *pager {
	p := &pager{seen: map[string]bool{}, last: map[string]api.Notice{}}
	p.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var n api.Notice
		p.mu.Lock()
		defer p.mu.Unlock()
		body := must(io.ReadAll(r.Body))
		if p.secret != "" && must(standardwebhooks.NewWebhook(p.secret)).VerifyIgnoringTimestamp(body, r.Header) != nil {
			t.Errorf("%s is not signed with its desk's key", body)
		}
		if json.Unmarshal(body, &n) == nil && !p.seen[n.ID] {
			p.seen[n.ID], p.last[n.Alarm.ID] = true, n
		}
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *pager) about(alarm string) api.Notice {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last[alarm]
}

// of returns the last notice about an alarm of one kind that has covered a subregion.
func (p *pager) of(kind api.AlarmKind, subregion int) api.Notice {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range p.last {
		if n.Alarm.Kind == kind && slices.Contains(n.Alarm.Affected, subregion) {
			return n
		}
	}
	return api.Notice{}
}

func TestAWebhookThatOneProcessIsGivenIsTheNetworks(t *testing.T) {
	t.Parallel()
	receiver, w := newPager(t), newWorld(t, settled)
	inBackground(t, w.servers[1].webhook.Run)
	start := func(c int, given, order, want string) {
		t.Helper()
		s := w.servers[c]
		if s.Webhook, s.WebhookOrder = given, ""; order != "" {
			s.WebhookOrder = revision.NewWebhookOrder(order, 0, true)
		}
		address := must(paging.New(s.pagingOptions()))
		if got := address.Address(); got != want {
			t.Errorf("control %d, given %q by order %q, begins with %q", c, given, order, got)
		}
		address.ShareAddress(t.Context())
		w.eventually("every process has the webhook", func() bool {
			return !slices.ContainsFunc(w.servers, func(s *Server) bool { return s.webhook.Address() != want })
		})
	}
	start(0, receiver.URL, "", receiver.URL)
	w.eventually("a process that was given nothing posts", func() bool { return receiver.about(cheatAlarm).Event != "" })
	start(2, receiver.URL+"/new", "second", receiver.URL+"/new")
	start(0, receiver.URL, "", receiver.URL+"/new")
	start(0, webhook.None, "third", "")
	start(2, receiver.URL+"/new", "second", "")
	start(0, receiver.URL, "fourth", receiver.URL)
	start(0, receiver.URL, "fifth", receiver.URL)
	stored := w.controls[0].Revisions.State().Signed()
	if len(stored) != 5 || slices.ContainsFunc(stored, func(r revision.Signed) bool { return bytes.Contains(r.Body, []byte(receiver.URL)) }) {
		t.Errorf("there are %d revisions, or one shows the address", len(stored))
	}
}

func TestOnlyANewOrderChangesTheWebhook(t *testing.T) {
	t.Parallel()
	const first, second, third = "https://alarms.invalid/first", "https://alarms.invalid/second", "https://alarms.invalid/third"
	const fourth, ignored = "https://alarms.invalid/fourth", "https://alarms.invalid/ignored"
	w := newWorld(t, settled)
	order := func(second int, changed bool) revision.WebhookOrder {
		return revision.NewWebhookOrder("order", w.plan.Start.Add(time.Duration(second)*time.Second), changed)
	}
	for _, step := range []struct {
		name    string
		control int
		given   string
		order   revision.WebhookOrder
		want    string
	}{
		{"an earlier release's order", 0, first, "OLD", first},
		{"its next", 0, second, "NEXT", second},
		{"one of those that left no revision", 1, first, "OBEYED", second},
		{"an order for the address in force", 1, second, order(1, true), second},
		{"an order to go back", 0, first, order(3, true), first},
		{"an old order, on a new disk", 2, second, order(1, true), first},
		{"an order that waited while a later one was given", 2, third, order(2, true), first},
		{"a new machine with an old setting", 2, second, order(4, false), first},
		{"a new disk under a standing none", 2, webhook.None, order(4, false), first},
		{"a process that moves to a machine with its own", 2, ignored, "", first},
		{"a new disk for that machine", 2, ignored, order(4, false), first},
		{"a new disk for the machine whose order was overtaken", 2, third, order(4, false), first},
		{"a new machine with a new one", 2, fourth, order(5, false), fourth},
		{"an order by a fast clock", 1, first, order(1e6, true), first},
		{"the next by a right one", 0, second, order(6, true), second},
	} {
		s := w.servers[step.control]
		s.Webhook, s.WebhookOrder = step.given, step.order
		address := must(paging.New(s.pagingOptions()))
		if address.ShareAddress(t.Context()); address.Address() != step.want {
			t.Fatalf("after %s, alarms go to %s", step.name, address.Address())
		}
		w.eventually("every process has the webhook", func() bool {
			return !slices.ContainsFunc(w.servers, func(s *Server) bool { return s.webhook.Address() != step.want })
		})
		if bytes.Contains(s.Node.Deliveries().Address(), []byte(step.given)) {
			t.Fatal("the store has the address in the clear")
		}
	}
}

func TestAProcessThatIsRefusedAndHearsNobodyPostsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	s := w.servers[0]
	tells := func() bool { return len(s.webhook.NewViews()().Alarms) > 0 }
	s.webhook.NoteRefused(true)
	w.eventually("one that still has its storage tells its alarms", tells)
	w.cut[0].Store(true)
	w.eventually("it hears nobody", s.Node.Alone)
	if s.webhook.NoteRefused(true); tells() {
		t.Error("it tells alarms that nothing would end")
	}
	s.webhook.NoteRefused(false)
	w.eventually("one that is only cut off tells them", tells)
}

func TestAWithdrawnClearReopensTheAlarmAtTheWebhookAndHidesNoLaterOne(t *testing.T) {
	t.Parallel()
	receiver := newPager(t)
	w := newWorld(t, settled, func(o *Options) { o.Webhook = receiver.URL })
	inBackground(t, w.servers[0].webhook.Run)
	var night api.NewToken
	if _, reply := w.request(http.MethodPost, "/v1/tokens/add", operatorToken, `{"name": "night", "role": "operator"}`); json.Unmarshal([]byte(reply), &night) != nil {
		t.Fatal(reply)
	}
	// The token is revoked now, in a part of the network whose word comes only later.
	revoked := api.Action{At: w.now().Stamp(), What: api.VerbRevokeToken, Subject: "token night", By: "operator"}
	w.dead[0].Store(true)
	w.eventually("the receiver hears of the dead node", func() bool {
		return receiver.of(api.NodeDown, 0).Event == api.Opened && w.now().Stamp() > revoked.At+7000
	})
	id := receiver.of(api.NodeDown, 0).Alarm.ID
	if resp, reply := w.request(http.MethodPost, "/v1/alarms/"+id+"/clear", night.Secret, `{}`); resp.StatusCode != http.StatusOK {
		t.Fatal(reply)
	}
	w.eventually("it hears of the clear", func() bool { return receiver.about(id).Event == api.Closed })
	if err := w.controls[2].Revise(&revoked, revision.Change{RevokeToken: "night"}); err != nil {
		t.Fatal(err)
	}
	w.eventually("it hears that the alarm is open", func() bool { n := receiver.about(id); return n.Event == api.Opened && n.Alarm.Closed == nil })
	w.dead[3].Store(true)
	w.eventually("it hears of the next alarm", func() bool { return receiver.of(api.NodeDown, 3).Event != "" })
}
