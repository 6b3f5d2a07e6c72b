package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/internal/net/transport"
)

func TestStrangersShareOneBudgetAndShutOutNobody(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(map[bool]string{false: "plain", true: "TLS"}[secure], func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, settled)
			w.servers[0].strangers.budget = 8 << 20
			dial := w.serveAt(0, secure)

			slow := dial()
			must(io.WriteString(slow, "GET /v1/settings HTTP/1.1\r\nHost: levee\r\n"))
			const callers, fitting = 60, 5
			var closed atomic.Int32
			for range callers {
				conn := dial()
				_, _ = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: levee\r\n"+strings.Repeat("abc:\n", 12_000))
				go func() {
					_, _ = io.Copy(io.Discard, conn)
					closed.Add(1)
				}()
			}
			w.eventually("those over the budget are closed", func() bool { return closed.Load() >= callers-fitting })

			// Had they only timed out, this one would have too.
			must(io.WriteString(slow, "Authorization: Bearer "+viewerToken+"\r\n\r\n"))
			resp, err := http.ReadResponse(bufio.NewReader(slow), nil)
			if err != nil {
				t.Fatalf("a caller with a token, who came before them all, got %v", err)
			}
			if _ = resp.Body.Close(); resp.StatusCode != http.StatusOK {
				t.Errorf("it got %s", resp.Status)
			}
		})
	}
}

// serveAt runs a control process's own listener.
func (w *world) serveAt(control int, secure bool) (dial func() net.Conn) {
	l := must(new(net.ListenConfig).Listen(w.Context(), "tcp", "127.0.0.1:0"))
	identity, roots := must(must(transport.NewCA()).IssueServer("127.0.0.1")), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(identity.CA))
	var certificate *tls.Certificate
	if secure {
		certificate = must[*tls.Certificate](identity.KeyPair())
	}
	ctx, stop := context.WithCancel(w.Context())
	stopped := make(chan error)
	go func() { stopped <- w.servers[control].Serve(ctx, l, certificate) }()
	w.Cleanup(func() {
		stop()
		if err := <-stopped; err != nil {
			w.Error(err)
		}
	})
	return func() net.Conn {
		conn := must(new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String()))
		w.Cleanup(func() { _ = conn.Close() })
		if secure {
			return tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		}
		return conn
	}
}

type closeCount struct{ atomic.Int32 }

func (c *closeCount) Close() error {
	c.Add(1)
	return nil
}

func TestAConnectionIsChargedWheneverNoTokenAnswersForIt(t *testing.T) {
	s := &strangers{budget: 1 << 20}
	withToken, without := &call{bearer: bearer{role: viewer}}, &call{Request: new(http.Request)}
	var working, idle, turned, crowd closeCount
	upload := s.admit(&working)
	upload.serve(withToken)
	upload.hasRead(100 << 20)
	s.admit(&idle).serve(withToken)()

	v := s.admit(&turned)
	v.serve(withToken)()
	v.hasRead(60 << 10)

	v = s.admit(&crowd)
	for range 250 {
		v.serve(without)
	}
	if working.Load() != 0 || idle.Load() != 0 || turned.Load() == 0 || crowd.Load() == 0 {
		t.Errorf("closed: the working one %d, the idle one %d, one with a long header %d, one with many requests %d", working.Load(), idle.Load(), turned.Load(), crowd.Load())
	}
	if v.leave(); s.light.bytes+s.heavy.bytes != 0 {
		t.Errorf("%d bytes are still charged", s.light.bytes+s.heavy.bytes)
	}
}
