package webhook

import (
	"context"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/platform/dial"
)

// secureReceiver returns one that tells where each post came from, and a function that adds it to the machine's roots.
func secureReceiver(t *testing.T, http2 bool) (_ *httptest.Server, callers chan string, trust func()) {
	callers, roots := make(chan string, 2), filepath.Join(t.TempDir(), "roots")
	t.Setenv("SSL_CERT_FILE", roots)
	presentRoots() // as at a process's first post
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { callers <- r.RemoteAddr }))
	server.EnableHTTP2, server.Config.ErrorLog = http2, slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server, callers, func() {
		if err := os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachPostHasAConnectionOfItsOwnAndTrustsANewRoot(t *testing.T) {
	for _, http2 := range []bool{true, false} {
		server, callers, trust := secureReceiver(t, http2)
		p, _ := newPoster(server.URL, secret, nil, nil)
		trust()
		to, _ := url.Parse(server.URL)
		if _, err := p.connector.check(t.Context(), to); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if err := p.post(t.Context(), &api.Notice{}).err; err != nil {
				t.Fatal(err)
			}
		}
		if first := <-callers; first == <-callers {
			t.Errorf("with HTTP/2 %v, both came from %s", http2, first)
		}
	}
}

func TestAReceiversCertificateIsCheckedBeforeAnAlarmNeedsIt(t *testing.T) {
	server, callers, _ := secureReceiver(t, true)
	desk := Desk{URL: server.URL, Secret: secret, Record: new(words)}
	s, err := New(Options{Desks: func() []Desk { return []Desk{desk} }, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	s.connect(t.Context())
	for limit := time.Now().Add(time.Minute); s.State().Failure == "" && time.Now().Before(limit); {
		time.Sleep(time.Millisecond)
	}
	if shown, _ := s.Certificate(desk); !shown.Equal(server.Certificate()) || !strings.Contains(s.State().Failure, "unknown authority") || len(callers) > 0 {
		t.Errorf("it has seen a certificate: %v; its state is %+v; it has made %d requests", shown != nil, s.State(), len(callers))
	}
}

// The kernel takes connections for a receiver that is frozen. Each one that stayed open would cost a descriptor.
func TestAHandshakeThatGetsNoAnswerIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := newPoster("https://127.0.0.1/hook", secret, nil, nil)
		near, far := net.Pipe()
		defer far.Close()
		p.connector.current.Load().DialContext = func(context.Context, string, string) (net.Conn, error) { return near, nil }
		if outcome := p.post(t.Context(), &api.Notice{}).outcome; outcome != Failed {
			t.Fatal(outcome)
		}
		_ = far.SetDeadline(time.Now().Add(timeout))
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Errorf("the connection is still open: %v", err)
		}
	})
}

// Only a dial that does so also tries all of a name's addresses in time.
func TestTheReceiversNameIsLookedUpLikeAnyOther(t *testing.T) {
	const malformed = "no..name:80" // so no name server is asked
	p, _ := newPoster("http://"+malformed, secret, nil, nil)
	p.connector.current.Load().Proxy = nil
	if r := p.post(t.Context(), &api.Notice{}); r.outcome != Failed || !dial.NamesFail() {
		t.Errorf("it has %s with %v, and the trouble is noticed: %v", r.outcome, r.err, dial.NamesFail())
	}
}
