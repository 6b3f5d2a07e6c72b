package httpapi

import (
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// deafConn sends its hello, and then neither reads nor closes.
type deafConn struct{ net.Conn }

func (deafConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestHandshakesTakeTurnsThatNoClientCanKeep(t *testing.T) {
	t.Parallel()
	var inTurn atomic.Int32
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	web.Listener, web.Config.ErrorLog = gatheringListener{web.Listener, newStrangers()}, log.New(io.Discard, "", 0)
	web.TLS = &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: handshakeTurns(2, func() {
		if inTurn.Add(1) > 1 {
			t.Error("two have a turn at once")
		}
		time.Sleep(5 * time.Millisecond)
		inTurn.Add(-1)
	})}
	web.StartTLS()
	defer web.Close()
	address, trust := web.Listener.Addr().String(), web.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trust.ServerName = "example.com"
	tooOld := trust.Clone()
	tooOld.MaxVersion = tls.VersionTLS12
	for _, config := range []*tls.Config{trust, tooOld} {
		conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", address))
		defer conn.Close()
		_ = tls.Client(deafConn{conn}, config).HandshakeContext(t.Context())
	}
	var dials sync.WaitGroup
	for range 10 {
		dials.Go(func() {
			conn, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: time.Minute}, Config: trust}).DialContext(t.Context(), "tcp", address)
			if err != nil {
				t.Error(err)
				return
			}
			_ = conn.Close()
		})
	}
	dials.Wait()
}
