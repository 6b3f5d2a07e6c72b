package httpapi

import (
	"crypto"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/net/transport"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

var (
	testCA  = must(transport.NewCA())
	rootKey = must(transport.Identity(testCA).KeyPair()).PrivateKey.(crypto.Signer)
)

func newBook() *revision.Book {
	return revision.NewBook(revision.Signers{Root: must(transport.Identity(testCA).CAKey()), Authority: authority.Key()})
}

// certified gives a process a certificate.
func certified(o *Options) {
	o.Identity = new(must(testCA.Issue(message.Addr{Role: message.Control, Index: o.Index})))
}

func peerToken(role message.Role, index, generation, epoch int) string {
	return must(must(testCA.Reissue(message.Addr{Role: role, Index: index}, generation)).Token(epoch))
}

// reviseAsRoot makes a change at control 0.
func (w *world) reviseAsRoot(c revision.Change) {
	if err := w.controls[0].Revisions.Revise(rootKey, nil, c); err != nil {
		w.Error(err)
	}
}

func rekeyControl(index int) revision.Change {
	return revision.NewRekey(keys.Root{}, message.Addr{Role: message.Control, Index: index}.Process(), 1)
}

func TestEachTokenOpensOnlyItsOwnPaths(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	named := w.operator("dana")
	reader := must(w.client(0).AddToken(t.Context(), api.TokenRequest{Name: "wallboard", Role: api.RoleViewer})).Secret
	w.reviseAsRoot(revision.Change{AddToken: &revision.Token{Name: "blank", Hash: revision.HashOf("")}})
	change := rekeyControl(1)
	change.Rotate = []revision.Rotate{{Name: revision.OperatorToken, Generation: 1, Hash: revision.HashOf("rotated")}}
	w.reviseAsRoot(change)

	// The statuses for reading, for an operator's list, for the revisions, and for a call between processes.
	type statuses [4]int
	refused := statuses{401, 401, 401, 401}
	for name, tc := range map[string]struct {
		token string
		want  statuses
	}{
		"none":                      {"", refused},
		"a wrong one":               {"wrong", refused},
		"the viewer's":              {viewerToken, statuses{200, 403, 403, 403}},
		"a named viewer's":          {reader, statuses{200, 403, 403, 403}},
		"a named operator's":        {named, statuses{200, 200, 200, 403}},
		"the operator's":            {"rotated", statuses{200, 200, 200, 403}},
		"the operator's old one":    {operatorToken, refused},
		"the root's":                {peerToken(message.Operator, 0, 0, 0), statuses{401, 401, 200, 401}},
		"a storage node's":          {peerToken(message.Storage, 0, 9, 9), refused},
		"a rekeyed process's":       {peerToken(message.Control, 1, 1, 1), statuses{200, 200, 200, 200}},
		"its thief's":               {peerToken(message.Control, 1, 0, 1), refused},
		"one that the thief saw":    {peerToken(message.Control, 2, 0, 0), refused},
		"another network's process": {must(must(must(transport.NewCA()).Issue(message.Addr{Role: message.Control})).Token(9)), refused},
	} {
		for range 2 { // the second time from the cache
			var got statuses
			for i, path := range []string{"/v1/rules", "/v1/tokens", "/v1/revisions"} {
				head, _ := w.request(http.MethodGet, path, tc.token, "")
				if got[i] = head.StatusCode; (head.Header.Get("WWW-Authenticate") == "Bearer") != (got[i] == 401) {
					t.Errorf("%s: %s has the headers %v", name, head.Status, head.Header)
				}
			}
			if got[3], _ = w.post(exchangePath, tc.token, "{}", nothing); got != tc.want {
				t.Errorf("%s: got %v, want %v", name, got, tc.want)
			}
		}
	}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/rules", nil)
	if request.Header.Set("Authorization", "Basic "+viewerToken); tokenOf(request) != "" {
		t.Error("another scheme is taken for a bearer's")
	}
}

func TestOnlyProcessesCallEachOtherEvenWithoutCertificates(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	if status, reply := w.post(exchangePath, w.operator("dana"), "{}", nothing); status != http.StatusForbidden {
		t.Errorf("a named token gets %d %s", status, reply)
	}
}

func TestAProcessThatIsRekeyedWhileItsCallArrivesChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	for i, path := range []string{exchangePath, shardNote.route().path} {
		if status, reply := w.post(path, peerToken(message.Control, i+2, 0, i), "{}", func() { w.reviseAsRoot(rekeyControl(i + 2)) }); status != http.StatusUnauthorized {
			t.Errorf("%s: %d %s", path, status, reply)
		}
	}
}

func TestOnlyTheRootsRevisionsAreTakenFromClients(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, certified)
	signed := func(key crypto.Signer, c revision.Change) string {
		book := newBook()
		if err := book.Revise(key, nil, c); err != nil {
			t.Fatal(err)
		}
		return string(must(json.Marshal(api.Revisions{Revisions: book.State().Signed()})))
	}
	restore := revision.NewRestore(w.controls[0].Revisions.State(), 1)
	for _, tc := range []struct {
		path, body string
		status     int
		cause      string
	}{
		{"/v1/revisions/add", `{"revision": []}`, 400, "unknown field"},
		{"/v1/revisions/add", `{}`, 403, "root key"},
		{"/v1/revisions/add", signed(authority.Signer(), revision.Change{}), 403, "root key"},
		{"/v1/revisions/add", signed(rootKey, restore), 400, "a later restore"},
		{exchangePath, signed(rootKey, restore), 400, "a later restore"},
		{"/v1/revisions/add", signed(rootKey, revision.Change{}), 200, "{}"},
	} {
		if status, reply := w.post(tc.path, peerToken(message.Control, 1, 0, 0), tc.body, nothing); status != tc.status || !strings.Contains(reply, tc.cause) {
			t.Errorf("want %d and %q, got %d %s", tc.status, tc.cause, status, reply)
		}
	}
	for i, n := range w.controls {
		if held := len(n.Revisions.State().IDs()); held != 1 {
			t.Errorf("control %d has %d revisions", i, held)
		}
	}
}

func TestAStreamEndsWithItsOwnTokenAndNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.grantAt(0, "eve", "secret")
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer secret")
	allowed := w.servers[0].stillAllowed(&call{Request: request})
	for _, name := range []string{"dana", "eve"} {
		if w.revokeAt(0, name); allowed() != (name == "dana") {
			t.Errorf("once %s is revoked, it goes on: %v", name, allowed())
		}
	}
}

// Whoever has a process's key can make any number of tokens.
func TestOnlyGenuinePeerTokensAreCachedAndNotTooMany(t *testing.T) {
	p := peerTokens{identity: new(must(testCA.Issue(message.Addr{Role: message.Control})))}
	if _, genuine := p.open("wrong"); genuine || len(p.opened) > 0 {
		t.Error("a wrong token is taken")
	}
	p.opened = map[string]transport.PeerToken{}
	for i := range maxOpened - 1 {
		p.opened[fmt.Sprint(i)] = transport.PeerToken{}
	}
	for epoch, want := range []int{maxOpened, 1} {
		if p.open(peerToken(message.Control, 1, 0, epoch)); len(p.opened) != want {
			t.Errorf("%d are cached, want %d", len(p.opened), want)
		}
	}
}

// It may not know yet that the token is revoked.
func TestAProcessThatIsStartingGivesAnOperatorNoSecrets(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.grantAt(0, "dana", "her-secret")
	for _, tc := range []struct {
		method, path, token string
		status              int
	}{
		{"GET", "/v1/backup", operatorToken, 503},
		{"POST", "/v1/backup/pieces", operatorToken, 503},
		{"GET", "/v1/webhook/secret", operatorToken, 503},
		{"GET", "/v1/revisions", operatorToken, 503},
		{"GET", "/v1/settings", viewerToken, 503},
		{"GET", "/metrics", viewerToken, 503},
		{"GET", "/debug/pprof/", "her-secret", 503},
		{"HEAD", "/v1/tokens/dana/revoke", operatorToken, 405},
		{"HEAD", "/healthz", "", 200},
	} {
		if head, _ := w.request(tc.method, tc.path, tc.token, ""); head.StatusCode != tc.status {
			t.Errorf("%s %s: %s", tc.method, tc.path, head.Status)
		}
	}
}

// After a pause, a request waits for the clock to be checked, and the revisions that were missed arrive meanwhile.
func TestATokenThatIsRevokedWhileItsRequestWaitsForTheClockIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	w.grantAt(0, "dana", "her-secret")
	o := w.servers[0].Options
	var waiting atomic.Bool
	o.Now = func() roster.Time {
		if waiting.Swap(false) {
			w.revokeAt(0, "dana")
		}
		return w.now()
	}
	server, reply := must(New(o)), httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/actions?subregions=0", nil)
	request.Header.Set("Authorization", "Bearer her-secret")
	waiting.Store(true)
	if server.ServeHTTP(reply, request); reply.Code != http.StatusUnauthorized {
		t.Errorf("got %d", reply.Code)
	}
}

func TestAProcessThatWasPausedAsksTheOthersBeforeItTakesAToken(t *testing.T) {
	for _, path := range []string{"/v1/settings", "/v1/webhook/secret", "/v1/revisions", "/v1/status"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			// The network stands still, so no news comes unasked.
			w := newWorld(t, 0)
			for w.now().Sub(start) < time.Minute {
				w.step(100 * time.Millisecond)
			}
			w.grantAt(0, "dana", "her-secret")
			w.grantAt(0, "eve", "stolen")
			if _, err := w.servers[0].revisionSync.With(t.Context(), 1); err != nil {
				t.Fatal(err)
			}
			w.revokeAt(1, "eve")
			w.servers[0].stalls = &stallDetector{ran: time.Now().Add(-time.Minute)}
			for _, tc := range []struct {
				token  string
				status int
			}{{"stolen", http.StatusUnauthorized}, {"her-secret", http.StatusOK}} {
				if head, body := w.request("GET", path, tc.token, ""); head.StatusCode != tc.status {
					t.Errorf("%s: %s: %.100s", tc.token, head.Status, body)
				}
			}
		})
	}
}

// The processes that took the revocation have died, and the one that answers has not heard of it either.
func TestProcessesThatWakeTogetherGiveNoSecretUntilStorageHasAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	run := func(lasts time.Duration) {
		for began := w.now(); w.now().Sub(began) < lasts; {
			w.step(100 * time.Millisecond)
		}
	}
	w.grantAt(0, "eve", "stolen")
	run(time.Minute)
	w.cut[1].Store(true)
	w.cut[3].Store(true)
	w.revokeAt(0, "eve")
	run(time.Second)
	for _, c := range []int{0, 2} {
		w.cut[c].Store(true)
		w.kill(c)
	}
	for s := range w.dead {
		w.dead[s].Store(true) // they have yet to call again
	}
	w.cut[1].Store(false)
	w.cut[3].Store(false)
	w.servers[1].stalls = &stallDetector{ran: time.Now().Add(-time.Minute)}
	w.keepRunning()
	secret := func(token string) int {
		reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/webhook/secret", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		w.servers[1].ServeHTTP(reply, request)
		return reply.Code
	}
	if status := secret("stolen"); status != http.StatusServiceUnavailable {
		t.Fatalf("before storage has called, it gives %d", status)
	}
	for s := range w.dead {
		w.dead[s].Store(false)
	}
	w.eventually("it refuses the token", func() bool { return secret("stolen") == http.StatusUnauthorized })
	w.grantAt(1, "dana", "her-secret")
	w.eventually("it takes a good one", func() bool { return secret("her-secret") == http.StatusOK })
}
