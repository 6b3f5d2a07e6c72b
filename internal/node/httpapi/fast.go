package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"iter"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

// serveFast is a trial of fasthttp on the next port, for whole answers only. It copies no body, and no header that the connection has sent before.
// It has no timeouts for reading, and cannot tell that a client has left. So it gives the most that the library could gain.
func (s *Server) serveFast(addr net.Addr, certificate *tls.Certificate) {
	at := *addr.(*net.TCPAddr)
	at.Port++
	plain, err := net.ListenTCP("tcp", &at)
	if err != nil {
		return
	}
	var l net.Listener = gatheringListener{plain}
	if certificate != nil {
		l = tls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{*certificate}})
	}
	for {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		f := &fastCall{conn: conn, header: http.Header{}}
		f.request = (&http.Request{Method: "GET", ProtoMajor: 1, ProtoMinor: 1, URL: new(url.URL), Header: http.Header{}, Body: http.NoBody,
			RemoteAddr: conn.RemoteAddr().String()}).WithContext(withConnection(context.Background(), conn))
		go func() {
			next, stop := iter.Pull(func(yield func(bool) bool) {
				for f.yield = yield; ; {
					if s.mux.ServeHTTP(f, f.request); !yield(true) {
						return
					}
				}
			})
			defer stop()
			f.next = next
			_ = (&fasthttp.Server{Handler: f.handle, NoDefaultServerHeader: true, WriteBufferSize: 512}).ServeConn(conn)
		}()
	}
}

type fastCall struct {
	conn    net.Conn
	request *http.Request
	raw     string
	header  http.Header
	status  int
	out     io.Writer
	yield   func(bool) bool
	next    func() (bool, bool)
}

func (f *fastCall) handle(ctx *fasthttp.RequestCtx) {
	if raw := ctx.Request.Header.RawHeaders(); string(raw) != f.raw {
		f.raw = string(raw)
		clear(f.request.Header)
		for k, v := range ctx.Request.Header.All() {
			f.request.Header.Add(string(k), string(v))
		}
	}
	f.request.URL.Path, f.request.URL.RawQuery, _ = strings.Cut(string(ctx.RequestURI()), "?")
	clear(f.header)
	f.out = nil
	done, _ := f.next()
	ctx.SetStatusCode(f.status)
	for k, v := range f.header {
		ctx.Response.Header.Set(k, v[0])
	}
	if !done {
		size, _ := strconv.Atoi(f.header.Get("Content-Length"))
		ctx.SetBodyStream(f, size)
	}
}

func (f *fastCall) Header() http.Header                { return f.header }
func (f *fastCall) WriteHeader(status int)             { f.status = status }
func (f *fastCall) SetWriteDeadline(t time.Time) error { return f.conn.SetWriteDeadline(t) }
func (f *fastCall) Read([]byte) (int, error)           { return 0, io.EOF }

func (f *fastCall) Write(p []byte) (int, error) {
	if f.out == nil && !f.yield(false) {
		return 0, io.ErrClosedPipe
	}
	return f.out.Write(p)
}

func (f *fastCall) WriteTo(w io.Writer) (int64, error) {
	size, _ := strconv.ParseInt(f.header.Get("Content-Length"), 10, 64)
	f.out = w
	f.next()
	return size, nil
}
