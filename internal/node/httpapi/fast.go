package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
)

// serveFast serves the same handlers with fasthttp, a hundred ports higher, so that one process can compare the two.
// It is for whole answers only. It has no streams or HTTP/2, and does not notice a client that leaves.
func (s *Server) serveFast(ctx context.Context, beside net.Addr, certificate *tls.Certificate) error {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: beside.(*net.TCPAddr).Port + 100})
	if err != nil {
		return err
	}
	web := &fasthttp.Server{ReadTimeout: writePatience, WriteTimeout: writePatience, IdleTimeout: 2 * time.Minute, WriteBufferSize: 64 << 10}
	web.Handler = func(c *fasthttp.RequestCtx) {
		var r http.Request
		if fasthttpadaptor.ConvertRequest(c, &r, true) == nil {
			s.mux.ServeHTTP(&fastWriter{c, http.Header{}}, r.WithContext(ctx))
		}
	}
	if certificate == nil {
		return web.Serve(l)
	}
	return web.Serve(tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{*certificate}}))
}

type fastWriter struct {
	*fasthttp.RequestCtx
	header http.Header
}

func (w *fastWriter) Header() http.Header              { return w.header }
func (w *fastWriter) SetWriteDeadline(time.Time) error { return nil }

func (w *fastWriter) WriteHeader(status int) {
	w.SetStatusCode(status)
	for name, values := range w.header {
		w.Response.Header.Set(name, values[0])
	}
}
