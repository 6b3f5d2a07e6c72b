package httpapi

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// pausingConn reads nothing before the time until, in Unix nanoseconds, like a curl whose output is not taken.
type pausingConn struct {
	net.Conn
	until *atomic.Int64
}

func (c pausingConn) Read(b []byte) (int, error) {
	time.Sleep(time.Until(time.Unix(0, c.until.Load())))
	return c.Conn.Read(b)
}

func TestOverHTTP2OnlyALongAnswersReaderMayPause(t *testing.T) {
	t.Parallel()
	const byteTimeout, size = 2 * time.Second, 3 << 20
	for name, grace := range map[string]time.Duration{"long": time.Minute, "short": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var until atomic.Int64
			web := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				until.Store(time.Now().Add(4 * byteTimeout).UnixNano())
				_ = (&call{ResponseWriter: w, Request: r, readerGrace: grace}).send(make([]byte, size))
			}))
			web.Listener, web.EnableHTTP2 = gatheringListener{web.Listener, newStrangers()}, true
			web.Config.ConnContext, web.Config.HTTP2 = withConnection, &http.HTTP2Config{WriteByteTimeout: byteTimeout}
			web.StartTLS()
			defer web.Close()

			roots := x509.NewCertPool()
			roots.AddCert(web.Certificate())
			curl := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, ForceAttemptHTTP2: true,
				DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, network, address)
					return pausingConn{conn, &until}, err
				}}
			defer curl.CloseIdleConnections()
			resp, err := curl.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, web.URL, nil)))
			if err == nil {
				defer resp.Body.Close()
				_, err = io.Copy(io.Discard, resp.Body)
			}
			if (err == nil) != (grace > 0) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}
