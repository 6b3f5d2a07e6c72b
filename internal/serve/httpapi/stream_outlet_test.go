package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/levee/internal/net/transport"
)

func TestStreamsAndQueriesShareOneConnectionOverTLS(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	identity, l := must(must(transport.NewCA()).IssueServer("127.0.0.1")), must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- w.servers[0].Serve(ctx, l, must[*tls.Certificate](identity.KeyPair())) }()

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(identity.CA))
	var dials atomic.Int32
	browser := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, ForceAttemptHTTP2: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		}}
	defer browser.CloseIdleConnections()
	get := func(path string) io.ReadCloser {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+l.Addr().String()+path+"?kind=pressure&above=80&subregions=0-1&last=100s", nil))
		req.Header.Set("Authorization", "Bearer "+viewerToken)
		resp, err := browser.RoundTrip(req)
		if err != nil || resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %+v, %v", path, resp, err)
		}
		return resp.Body
	}
	var streams []io.ReadCloser
	for range 260 { // net/http allows 250 unless it is told otherwise
		streams = append(streams, get("/v1/readings/stream"))
	}
	if answer := must(io.ReadAll(get("/v1/readings"))); !strings.Contains(string(answer), `"readings":[{`) || dials.Load() != 1 {
		t.Errorf("%d connections, and the answer %.100s", dials.Load(), answer)
	}
	for _, stream := range streams {
		for lines, labels := bufio.NewReader(stream), 0; labels < 3; {
			if must(lines.ReadString('\n')) == "event: label\n" {
				labels++
			}
		}
		_ = stream.Close()
	}
	w.eventually("the streams' seats are free", func() bool {
		_, metrics := w.request("GET", "/metrics", viewerToken, "")
		return strings.Contains(metrics, "\nlevee_streams 0\n")
	})
	stop()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestAStreamIsChunkedIfItsClientCanReadThat(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	for version, want := range map[string][]string{"1.1": {"chunked"}, "1.0": nil} {
		conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", w.web[0].Listener.Addr().String()))
		fmt.Fprintf(conn, "GET /v1/readings/stream?kind=pressure&last=100s HTTP/%s\r\nHost: levee\r\nAuthorization: Bearer %s\r\n\r\n", version, viewerToken)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		lines := bufio.NewReader(resp.Body)
		if first := must(lines.ReadString('\n')); !slices.Equal(resp.TransferEncoding, want) || first != "event: answer\n" {
			t.Errorf("HTTP/%s: %v, and it begins with %q", version, resp.TransferEncoding, first)
		}
		for labels := 0; labels < 2; {
			if must(lines.ReadString('\n')) == "event: label\n" {
				labels++
			}
		}
		_, _ = conn.Close(), resp.Body.Close()
	}
}

func TestAChunkedStreamEndsWhole(t *testing.T) {
	server, client := net.Pipe()
	go func() {
		o := &takenOutlet{Conn: server, chunked: true}
		_, _ = o.Write([]byte("event"))
		o.end()
	}()
	if body, err := io.ReadAll(httputil.NewChunkedReader(client)); string(body) != "event" || err != nil {
		t.Errorf("%q, %v", body, err)
	}
}
