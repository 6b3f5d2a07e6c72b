package httpapi

import (
	"encoding/csv"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// lastByte is a body that does something just before it ends.
type lastByte func()

func (f lastByte) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func withStoreOf(t *testing.T, bytes int) func(*Options) {
	return func(o *Options) {
		o.CopyStore = func() (string, error) {
			dir := t.TempDir()
			return dir, os.WriteFile(filepath.Join(dir, "table"), make([]byte, bytes), 0o600)
		}
	}
}

func TestNoBodyIsTakenFromATokenThatWasRevokedWhileItCame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, withStoreOf(t, 1))
	for i, r := range routes {
		if r.method != http.MethodPost {
			continue
		}
		name := "eve" + strconv.Itoa(i)
		w.grantAt(0, name, name)
		body := io.MultiReader(strings.NewReader("{}"), lastByte(func() { w.revokeAt(0, name) }))
		req, reply := httptest.NewRequestWithContext(t.Context(), r.method, r.somePath(), body), httptest.NewRecorder()
		req.Header.Set("Authorization", "Bearer "+name)
		if w.servers[0].ServeHTTP(reply, req); reply.Code != http.StatusUnauthorized {
			t.Errorf("%s got %d", r.path, reply.Code)
		}
	}
}

// afterWrite is a client that does something once its reply has begun.
type afterWrite struct {
	*httptest.ResponseRecorder
	do func()
}

func (a afterWrite) Write(p []byte) (int, error) {
	if a.Body.Len() == 0 {
		a.do()
	}
	return a.ResponseRecorder.Write(p)
}

func TestABackupBreaksOffWhenItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, withStoreOf(t, 1<<20))
	w.grantAt(0, "eve", "her-secret")
	req, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/backup", nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer her-secret")
	defer func() {
		if aborted := recover() != nil; !aborted || reply.Body.Len() > 64<<10 {
			t.Errorf("it got %d bytes, and was cut off: %v", reply.Body.Len(), aborted)
		}
	}()
	w.servers[0].ServeHTTP(afterWrite{reply, func() { w.revokeAt(0, "eve") }}, req)
}

func TestAProcessThatMayHaveMissedARevocationGivesOutNoKey(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, withStoreOf(t, 1))
	require := func(when, method, path string, want int) {
		t.Helper()
		if resp, body := w.request(method, path, operatorToken, ""); resp.StatusCode != want {
			t.Errorf("%s, %s got %s %.200s", when, path, resp.Status, body)
		}
	}
	w.kill(1)
	w.eventually("storage stands in for a dead replica", func() bool {
		resp, _ := w.request("GET", "/v1/webhook/secret", operatorToken, "")
		return resp.StatusCode == http.StatusOK
	})
	w.dead[2].Store(true)
	require("parted from a replica and a storage node", "GET", "/v1/webhook/secret", http.StatusServiceUnavailable)
	w.kill(2)
	w.kill(3)
	w.cut[0].Store(true)
	require("alone", "GET", "/v1/webhook/secret", http.StatusServiceUnavailable)
	require("alone", "POST", "/v1/import", http.StatusServiceUnavailable)
	require("alone", "GET", "/v1/rules", http.StatusOK)
	require("alone", "GET", "/v1/backup", http.StatusOK)
}

// The silent process may have confirmed a rotation with a node that only its own shard talks to.
func TestASilentProcessesStorageNodesMustAnswerBeforeTheKeyIsGiven(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	givesKey := func(control int) bool {
		reply, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/webhook/secret", nil)
		request.Header.Set("Authorization", "Bearer "+operatorToken)
		w.servers[control].ServeHTTP(reply, request)
		return reply.Code == http.StatusOK
	}
	w.kill(3)
	for control := range 3 {
		w.eventually("the others give out the key", func() bool { return givesKey(control) })
	}
	w.dead[subregions-1].Store(true)
	for control := range 3 {
		if givesKey(control) {
			t.Errorf("control %d gives out the key", control)
		}
	}
}

func TestALongAnswerThatEndsWithItsTokenDoesNotParse(t *testing.T) {
	t.Parallel()
	w := inPieces(t)
	w.grantAt(0, "eve", "her-secret")
	req, reply := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/readings?format=csv&"+alarming(0, 3).Values().Encode(), nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer her-secret")
	defer func() {
		aborted := recover() != nil
		if _, err := csv.NewReader(reply.Body).ReadAll(); !aborted || err == nil {
			t.Errorf("it was cut off: %v, and reading it gives %v", aborted, err)
		}
	}()
	w.servers[0].ServeHTTP(afterWrite{reply, func() { w.revokeAt(0, "eve") }}, req)
}
