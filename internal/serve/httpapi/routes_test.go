package httpapi

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.com/levee/api"
	"example.com/levee/client"
	"example.com/levee/internal/net/transport"
)

func TestRefusalsAreProblemsThatNameTheCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	const readings = "/v1/readings?kind=pressure&last=1m"
	for _, c := range []struct {
		method, path, token, body string
		status                    int
		cause                     string
	}{
		{"GET", readings, "", "", 401, "token is missing or wrong"},
		{"GET", readings, viewerToken + "x", "", 401, "token is missing or wrong"},
		{"GET", "/metrics", "", "", 401, "token"},
		{"POST", "/v1/sensors/1/retire", viewerToken, "", 403, "operator token"},
		{"POST", "/v1/alarms/x/clear", viewerToken, "", 403, "operator token"},
		{"POST", "/shard/sensor-action", viewerToken, "{}", 403, "operator token"},
		{"GET", "/debug/pprof/", viewerToken, "", 403, "operator token"},
		{"PUT", readings, operatorToken, "", 405, "takes GET or POST"},
		{"POST", readings, operatorToken, "{}", 415, "curl --data"},
		{"POST", "/v1/status", operatorToken, "", 405, "takes GET,"},
		{"GET", "/v1/sensors/1/retire", operatorToken, "", 405, "takes POST"},
		{"GET", "/v1/reading", viewerToken, "", 404, "nothing at /v1/reading"},
		{"GET", readings + "&abve=80", viewerToken, "", 400, "abve=80: unknown parameter"},
		{"GET", readings + "&above=80;below=90", viewerToken, "", 400, "semicolon"},
		{"GET", readings + "&above=%zz", viewerToken, "", 400, "escape"},
		{"GET", readings + "&subregions=8", viewerToken, "", 400, "no subregion 8"},
		{"GET", readings + "&format=xml", viewerToken, "", 400, "json, csv, arrow or geojson"},
		{"GET", "/v1/alarms?open=1", viewerToken, "", 400, "unknown parameter open"},
		{"GET", "/v1/sensors?state=gone", viewerToken, "", 400, "state=gone"},
		{"GET", "/v1/evidence?sensor=1&time=2027-01-04T10:00:00Z", viewerToken, "", 404, "owed no reading"},
		{"POST", "/v1/sensors/9999/retire", operatorToken, "", 404, "no sensor 9999"},
		{"POST", "/v1/alarms/x/ack", operatorToken, "", 404, `no alarm "x"`},
		{"POST", "/v1/sensors/1/retire", operatorToken, `{"coment": ""}`, 400, "coment"},
		{"POST", "/v1/sensors/1/retire", operatorToken, `{"comment": "` + strings.Repeat("x", 1001) + `"}`, 400, "too long"},
		{"POST", "/v1/sensors/1/retire", operatorToken, strings.Repeat(" ", 20<<10), 413, "limit"},
	} {
		resp, body := w.request(c.method, c.path, c.token, c.body)
		var p api.Problem
		if err := json.Unmarshal([]byte(body), &p); err != nil || resp.StatusCode != c.status || p.Status != c.status ||
			!strings.Contains(p.Detail, c.cause) || resp.Header.Get("Content-Type") != "application/problem+json" {
			t.Errorf("%s %s: %s %s", c.method, c.path, resp.Status, body)
		}
	}
}

// stalled is a client that does not read its answer.
type stalled struct {
	*httptest.ResponseRecorder
	stuck, release chan struct{}
}

func (s stalled) Write([]byte) (int, error) {
	s.stuck <- struct{}{}
	<-s.release
	return 0, nil
}

func TestAClientThatDoesNotReadShutsOutOnlyItself(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled, func(o *Options) {
		o.Limits = DefaultLimits()
		o.Limits.Cores, o.Limits.Seats = func() int { return 1 }, 8
	})
	ask := func(agent string, to http.ResponseWriter) {
		req := httptest.NewRequestWithContext(t.Context(), "GET", "/v1/readings?"+alarming(0, 0).Values().Encode(), nil)
		req.Header = http.Header{"Authorization": {"Bearer " + viewerToken}, "User-Agent": {agent}}
		w.servers[0].ServeHTTP(to, req)
	}
	status := func(agent string) int {
		recorder := httptest.NewRecorder()
		if ask(agent, recorder); recorder.Code == http.StatusTooManyRequests && recorder.Header().Get("Retry-After") == "" {
			t.Error("429 without Retry-After")
		}
		return recorder.Code
	}
	stuck, release := make(chan struct{}), make(chan struct{})
	for range 4 {
		go ask("slow", stalled{httptest.NewRecorder(), stuck, release})
		<-stuck
	}
	if slow, other := status("slow"), status("other"); slow != http.StatusTooManyRequests || other != http.StatusOK {
		t.Errorf("the slow client got %d and the other %d", slow, other)
	}
	close(release)
	w.eventually("the slow client is served again", func() bool { return status("slow") == http.StatusOK })
}

func TestMetrics(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	must(w.client(0).Query(t.Context(), alarming(1, 1)))
	_, body := w.request("GET", "/metrics", viewerToken, "")
	for _, line := range []string{
		`levee_answers_total{label="gaps-explained"} 1`, `levee_answers_total{label="complete"} 0`, "levee_ready 1",
		`levee_storage_up{subregion="3"} 1`, `levee_alarms_open{kind="misbehaviour"} 1`, `levee_webhook_deliveries_total{outcome="failed"} 0`,
	} {
		if !strings.Contains(body, line+"\n") {
			t.Errorf("no line %s", line)
		}
	}
}

// outward is a loopback listener that says it is not.
type outward struct{ net.Listener }

func (outward) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7070} }

func TestTLSIsRequiredOffLoopback(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	listen := func() net.Listener { return must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")) }
	if err := w.servers[0].Serve(t.Context(), outward{listen()}, nil); err == nil || !strings.Contains(err.Error(), "needs a TLS certificate") {
		t.Errorf("without a certificate: %v", err)
	}

	identity, l := must(must(transport.NewCA()).IssueServer("127.0.0.1")), listen()
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- w.servers[0].Serve(ctx, outward{l}, must[*tls.Certificate](identity.KeyPair())) }()
	for ca, trusted := range map[string]bool{identity.CA: true, must(transport.NewCA()).Certificate: false} {
		c := must(client.New(client.Config{Servers: []string{"https://" + l.Addr().String()}, Token: viewerToken, CA: ca}))
		if _, err := c.Status(ctx); (err == nil) != trusted {
			t.Errorf("with the right CA %v: %v", trusted, err)
		}
		c.Close()
	}
	stop()
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestBodyThatNeverComesDoesNotHoldTheConnection(t *testing.T) {
	t.Parallel()
	w := newWorld(t, settled)
	l := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- w.servers[0].Serve(ctx, l, nil) }()
	defer func() {
		stop()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()

	conn := must(new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String()))
	defer func() { _ = conn.Close() }()
	must(io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: levee\r\nContent-Length: 10\r\n\r\n"))
	_ = conn.SetReadDeadline(time.Now().Add(40 * time.Second))
	if _, err := io.ReadAll(conn); err != nil {
		t.Fatalf("the server never hung up: %v", err)
	}
}

func FuzzRequest(f *testing.F) {
	all := append(append([]route{}, routes[:12]...), privateRoutes[:9]...)
	window := `"From":1799056800000000000,"To":1799056900000000000,"Watermark":1799056900000000000`
	for i := range all {
		f.Add(uint8(i), "45", alarming(0, 7).Values().Encode(), `{"Subregions":[0,1],`+window+`}`)
		f.Add(uint8(i), cheatAlarm, "", `{"Sensor":16777215,"Period":-1}`)
		f.Add(uint8(i), "-1", "subregions=0-65535", `[-1,99]`)
	}
	w := newWorld(f, settled)
	f.Fuzz(func(t *testing.T, which uint8, id, params, body string) {
		r := all[int(which)%len(all)]
		req := httptest.NewRequestWithContext(t.Context(), r.method, strings.Replace(r.path, "{id}", url.PathEscape(id), 1), io.NopCloser(strings.NewReader(body)))
		req.URL.RawQuery = params
		req.Header.Set("Authorization", "Bearer "+operatorToken)
		recorder := httptest.NewRecorder()
		if w.servers[0].ServeHTTP(recorder, req); recorder.Code == http.StatusInternalServerError {
			t.Errorf("%s: %s", r.path, recorder.Body)
		}
	})
}
