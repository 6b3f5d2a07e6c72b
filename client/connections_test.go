package client

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/internal/net/transport"
)

// serverBehindProxy returns a server that can be reached with or without the environment's proxy, and the count of calls through that.
func serverBehindProxy(t *testing.T) (Config, *atomic.Int64) {
	ca, caErr := transport.NewCA()
	id, issueErr := ca.IssueServer("127.0.0.1")
	pair, err := id.KeyPair()
	if err := errors.Join(caErr, issueErr, err); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*pair}}
	server.StartTLS()
	t.Cleanup(server.Close)
	calls := new(atomic.Int64)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		calls.Add(1)
		far, farErr := net.Dial("tcp", server.Listener.Addr().String())
		near, _, err := http.NewResponseController(w).Hijack()
		if errors.Join(farErr, err) != nil {
			return
		}
		defer far.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(near, far) }()
		_, _ = io.Copy(far, near)
	}))
	t.Cleanup(proxy.Close)
	proxyFor = func(*http.Request) (*url.URL, error) { return url.Parse(proxy.URL) }
	t.Cleanup(func() { proxyFor = http.ProxyFromEnvironment })
	return Config{Servers: []string{server.URL}, Token: "token", CA: id.CA}, calls
}

func askOnce(t *testing.T, config Config) error {
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.Do(t.Context(), http.MethodGet, "/healthz", nil)
	return err
}

func TestTheEnvironmentsProxyIsUsedUnlessTheClientSaysNot(t *testing.T) {
	for noProxy, want := range map[bool]int64{false: 1, true: 0} {
		config, calls := serverBehindProxy(t)
		config.NoProxy = noProxy
		if err := askOnce(t, config); err != nil || calls.Load() != want {
			t.Errorf("with NoProxy %v, %d calls go through it: %v", noProxy, calls.Load(), err)
		}
	}
}

func TestAnOldCertificateIsRefusedThroughAProxyToo(t *testing.T) {
	config, calls := serverBehindProxy(t)
	config.Generations = []int{1}
	if err := askOnce(t, config); !errors.Is(err, ErrOldCertificate) || calls.Load() == 0 {
		t.Errorf("after %d calls through the proxy: %v", calls.Load(), err)
	}
}

func TestAFarServersReplyIsCompressedAndCannotPassForWholeIfCutOff(t *testing.T) {
	text := strings.Repeat("a reading\n", 1000)
	var packed bytes.Buffer
	z := gzip.NewWriter(&packed)
	_, err := io.WriteString(z, text)
	if err := errors.Join(err, z.Close()); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") == "gzip" {
			w.Header().Set("Content-Encoding", "gzip")
			_, _ = w.Write(packed.Bytes()[:packed.Len()-len(r.URL.RawQuery)])
		}
	}))
	defer server.Close()
	// A server that has no seat is not known to be on loopback.
	far := http.Client{Transport: (&credentials{tls: new(tls.Config), noProxy: true}).newConnections(new(access), 1, 0, 0)}
	defer far.CloseIdleConnections()
	for query, whole := range map[string]bool{"": true, "?cut": false} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+query, nil)
		response, err := far.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(response.Body)
		if _ = response.Body.Close(); (err == nil) != whole || whole && string(got) != text {
			t.Errorf("with %q, it read %d bytes: %v", query, len(got), err)
		}
	}
}
