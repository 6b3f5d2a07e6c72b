package httpapi

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/revision"
)

// changes has a request of each kind that changes something.
var changes = map[string]string{
	"/v1/tokens/add":                      `{"name": "minted", "role": "operator"}`,
	"/v1/tokens/dana/revoke":              `{}`,
	"/v1/rules/apply":                     `{"rules": []}`,
	"/v1/notes":                           `{"comment": "all is well"}`,
	"/v1/sensors/1/retire":                `{}`,
	"/v1/sensors/1/enroll":                `{}`,
	"/v1/sensors/1/revoke":                `{}`,
	"/v1/alarms/" + cheatAlarm + "/ack":   `{}`,
	"/v1/alarms/" + cheatAlarm + "/clear": `{}`,
}

// hook is an empty reader that does something when it is read.
type hook func()

func (h hook) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

// post sends a request to control 0, and has something happen between its head and its body.
func (w *world) post(path, token, body string, between hook) (status int, reply string) {
	request := httptest.NewRequestWithContext(w.Context(), http.MethodPost, path, io.MultiReader(between, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	recorder := httptest.NewRecorder()
	w.servers[0].ServeHTTP(recorder, request)
	return recorder.Code, recorder.Body.String()
}

func nothing() {}

func (w *world) operator(name string) string {
	return must(w.client(0).AddToken(w.Context(), api.TokenRequest{Name: name, Role: api.RoleOperator})).Secret
}

func (w *world) grantAt(control int, name, secret string) {
	if err := w.controls[control].Revise(nil, revision.Change{AddToken: &revision.Token{Name: name, Hash: revision.HashOf(secret), Operator: true}}); err != nil {
		w.Error(err)
	}
}

// revokeAt revokes a token at one control process, which tells no other.
func (w *world) revokeAt(control int, name string) {
	if err := w.controls[control].Revise(&api.Action{At: w.now().Stamp(), What: api.VerbRevokeToken}, revision.Change{RevokeToken: name}); err != nil {
		w.Error(err)
	}
}

func (w *world) requireNothingByEve() {
	w.Helper()
	for _, a := range w.controls[0].Actions() {
		if a.By == "eve" {
			w.Errorf("the log has %+v", a)
		}
	}
}

func TestATokenThatIsRevokedWhileItsRequestArrivesChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.operator("dana")
	for path, body := range changes {
		places := []int{0, 1} // an action is checked with the twin, and a revision with everybody
		if strings.HasSuffix(path, "/revoke") || strings.HasSuffix(path, "/add") || strings.HasSuffix(path, "/apply") {
			places = append(places, 3)
		}
		for _, where := range places {
			if status, reply := w.post(path, w.operator("eve"), body, func() { w.revokeAt(where, "eve") }); status != http.StatusUnauthorized {
				t.Fatalf("%s, revoked at control %d: %d %s", path, where, status, reply)
			}
		}
	}
	w.requireNothingByEve()
}

// The revocation is by a clock that is fast, and the same secret is added again, so only the check at the commit can tell.
func TestARevisionIsRefusedAtItsCommitIfItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	var logged strings.Builder
	w := newWorld(t, settled, func(o *Options) { o.Log = slog.New(slog.NewTextHandler(&logged, nil)) })
	w.operator("dana")
	again := func() {
		if err := w.controls[0].Revise(&api.Action{At: w.now().Add(time.Hour).Stamp()}, revision.Change{RevokeToken: "eve"}); err != nil {
			t.Error(err)
		}
		w.grantAt(0, "eve", "secret")
	}
	for _, path := range []string{"/v1/tokens/add", "/v1/tokens/dana/revoke", "/v1/rules/apply"} {
		again()
		if status, reply := w.post(path, "secret", changes[path], again); status != http.StatusUnauthorized || strings.Contains(logged.String(), "by=eve") {
			t.Errorf("%s: %d %s, and the log has %q", path, status, reply, &logged)
		}
	}
	w.requireNothingByEve()
}

func TestTheSecondHolderOfAChangeChecksItsTokenToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	var armed atomic.Bool
	w.controls[0].Revisions.Watch(func(*revision.State) {
		if armed.Swap(false) { // the revocation comes to light only now
			earlier := &api.Action{At: w.now().Add(-time.Minute).Stamp()}
			if err := w.controls[3].Revise(earlier, revision.Change{RevokeToken: "eve"}); err != nil {
				t.Error(err)
			}
		}
	})
	for _, path := range []string{"/v1/tokens/add", "/v1/rules/apply"} {
		// A revocation spares all up to the millisecond of the last change that its author knew.
		before := w.now().Stamp()
		w.eventually("the clock moves on", func() bool { return w.now().Stamp() > before })
		if status, reply := w.post(path, w.operator("eve"), changes[path], func() { armed.Store(true) }); status != http.StatusUnauthorized {
			t.Errorf("%s: %d %s", path, status, reply)
		}
	}
	for i, n := range w.controls {
		must(w.client(i).Revisions(t.Context()))
		if rules := n.Rules(); len(n.Revisions.State().Tokens) > 0 || rules.Applied != nil {
			t.Errorf("control %d has the tokens %v and the rules %+v", i, n.Revisions.State().Tokens, rules)
		}
	}
}

// impatient has a server give up on others sooner.
func impatient(o *Options) {
	o.Plan = new(*o.Plan)
	o.Plan.Deadline = 20 * time.Millisecond
}

func TestAProcessThatReachesNoOtherAnswersQueriesButChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, impatient)
	w.grantAt(0, "eve", "secret")
	for control := 1; control < len(w.controls); control++ {
		w.kill(control)
	}
	w.cut[0].Store(true)
	for path, body := range changes {
		if status, reply := w.post(path, "secret", body, nothing); status != http.StatusServiceUnavailable || !strings.Contains(reply, "nothing was done") {
			t.Errorf("%s: %d %s", path, status, reply)
		}
	}
	w.requireNothingByEve()
	if head, reply := w.request(http.MethodGet, "/v1/rules", "secret", ""); head.StatusCode != http.StatusOK {
		t.Errorf("a query gets %s %s", head.Status, reply)
	}
	if status, reply := w.post("/v1/notes", "secret", changes["/v1/notes"], func() { w.revokeAt(0, "eve") }); status != http.StatusUnauthorized {
		t.Errorf("once it knows of the revocation, it says %d %s", status, reply)
	}
}

// fill has a book's disk refuse every write.
func fill(b *revision.Book) {
	b.SaveBy(func(*revision.State) error { return errors.New("the disk is full") })
}

func TestWithNoOtherControlProcessStorageJudgesTheTokenAndHasTheSecondCopy(t *testing.T) {
	t.Parallel()
	var logged strings.Builder
	var woken atomic.Bool // or the node would tell storage only at its next tick
	w := newWorld(t, settled, func(o *Options) {
		o.Log, o.Wake = slog.New(slog.NewTextHandler(&logged, nil)), func() { woken.Store(true) }
	})
	for control := 1; control < len(w.controls); control++ {
		w.kill(control)
	}
	if status, reply := w.post("/v1/rules/apply", operatorToken, `{"rules": []}`, nothing); status != http.StatusOK || !woken.Load() || !strings.Contains(logged.String(), "danger rules") {
		t.Errorf("got %d %s, and the log has %q", status, reply, &logged)
	}
	for _, n := range w.storage {
		fill(n.Revisions)
	}
	if status, reply := w.post("/v1/rules/apply", operatorToken, `{"rules": []}`, nothing); status != http.StatusServiceUnavailable || !strings.Contains(reply, "on one disk only") {
		t.Errorf("with storage full: %d %s", status, reply)
	}
}

// Its disk is full, but it knows of any revocation.
func TestAProcessThatCannotSaveCanStillVouchForAToken(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.kill(2)
	w.kill(3)
	fill(w.controls[1].Revisions)
	w.reviseAt(1, "unsaved")
	if err := w.servers[0].authorize(&call{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)}, []int{1}); err != nil {
		t.Error(err)
	}
}

func TestOnlyADiskThatHasARevisionConfirmsIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	w.paced.Store(true)
	for _, n := range w.storage { // two control processes' disks will do
		fill(n.Revisions)
	}
	fill(w.controls[2].Revisions)
	dana := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "dana", Role: api.RoleViewer}))
	if !slices.Equal(dana.Unreached, []int{2}) {
		t.Errorf("unreached are %v", dana.Unreached)
	}
	for _, n := range w.controls {
		fill(n.Revisions)
	}
	w.reviseAsRoot(revision.Change{})
	latest := w.controls[0].Revisions.State().Signed()[1:]
	if _, err := w.client(0).AddRevisions(t.Context(), api.Revisions{Revisions: latest}); err == nil {
		t.Error("the root's revision is confirmed")
	}
	for _, path := range []string{"/v1/tokens/add", "/v1/tokens/add", "/v1/tokens/dana/revoke", "/v1/rules/apply", "/v1/sensors/1/revoke"} {
		body := strings.Replace(changes[path], `"role"`, `"sha256": "`+strings.Repeat("ab", 32)+`", "role"`, 1)
		if status, reply := w.post(path, operatorToken, body, nothing); status != http.StatusServiceUnavailable || !strings.Contains(reply, "its disk") {
			t.Errorf("%s: %d %s", path, status, reply)
		}
	}
	if head, _ := w.request(http.MethodGet, "/v1/rules", dana.Secret, ""); head.StatusCode != http.StatusUnauthorized {
		t.Errorf("a full disk keeps a revoked token in: %s", head.Status)
	}
}
