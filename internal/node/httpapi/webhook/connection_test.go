package webhook

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"

	"example.com/levee/api"
)

func TestEachPostHasAConnectionOfItsOwn(t *testing.T) {
	for _, http2 := range []bool{true, false} {
		callers := make(chan string, 2)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { callers <- r.RemoteAddr }))
		server.EnableHTTP2 = http2
		server.StartTLS()
		defer server.Close()
		p, _ := newPoster(secret, nil, nil)
		roots := x509.NewCertPool()
		roots.AddCert(server.Certificate())
		p.url, p.client.Transport.(*http.Transport).TLSClientConfig.RootCAs = server.URL, roots
		for range 2 {
			if _, err := p.attempt(t.Context(), &api.Notice{}); err != nil {
				t.Fatal(err)
			}
		}
		if first := <-callers; first == <-callers {
			t.Errorf("with HTTP/2 %v, both came from %s", http2, first)
		}
	}
}
