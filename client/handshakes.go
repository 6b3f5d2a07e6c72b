package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/platform/dial"
)

// A TLS handshake costs both ends several times what a query does. net/http begins one for every request that finds no idle
// connection, and closes the connection of every request that is given up. Left so, a moment's slowness becomes a storm of
// handshakes that keeps itself going. See journal/connection-storms.md.

// A request that has been given up is left lingerFor to finish, with up to mostDrained more bytes, so that its connection is kept.
const (
	lingerFor   = 5 * time.Second
	mostDrained = 128 << 10
)

// gates has a *dial.Gate for each gateKey. All a program's clients share them, as they do its cores.
var gates sync.Map

// gateKey keeps a crowd of new streams from holding up queries.
type gateKey struct {
	address string
	streams bool
}

func gateTo(key gateKey) *dial.Gate {
	gate, _ := gates.LoadOrStore(key, new(dial.Gate))
	return gate.(*dial.Gate)
}

// need tells a dial when the request that caused it has got another connection, or has ended.
type need struct {
	// met is nil unless the request waits. It may do so more than once, as when its first connection turns out to be dead.
	met atomic.Pointer[chan struct{}]
	// connected is set while the request has a connection.
	connected atomic.Bool
}

type needKey struct{}

// traced returns the context for a request, with a trace that may have other hooks too.
func (n *need) traced(ctx context.Context, trace *httptrace.ClientTrace) context.Context {
	trace.GetConn = func(string) {
		n.connected.Store(false)
		n.end()
		n.met.Store(new(make(chan struct{})))
	}
	trace.GotConn = func(httptrace.GotConnInfo) {
		n.connected.Store(true)
		n.end()
	}
	return httptrace.WithClientTrace(context.WithValue(ctx, needKey{}, n), trace)
}

func (n *need) end() {
	if met := n.met.Swap(nil); met != nil {
		close(*met)
	}
}

// unwanted returns a channel that is closed once a dial is. A request with no need always wants its own.
func unwanted(dial context.Context) <-chan struct{} {
	n, found := dial.Value(needKey{}).(*need)
	if !found {
		return nil
	}
	if met := n.met.Load(); met != nil {
		return *met
	}
	already := make(chan struct{})
	close(already)
	return already
}

// mayLinger leaves out actions, which must not be carried out once given up, and requests that cost more than a new connection.
func (r request) mayLinger() bool {
	return !r.slow && r.unread == nil && !r.action && (r.method == http.MethodGet || !strings.Contains(r.kind(), "/v1/"))
}

// linger returns a context that ends lingerFor after wanted, or with it if the request is unsent or long work.
func (n *need) linger(wanted context.Context, long *atomic.Bool) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(wanted))
	stop := context.AfterFunc(wanted, func() {
		defer cancel()
		if n.connected.Load() && !long.Load() {
			select {
			case <-ctx.Done():
			case <-time.After(lingerFor):
			}
		}
	})
	return ctx, func() { stop(); cancel() }
}

// lingeringBody fails once it is not wanted, and discards the rest if that is short.
type lingeringBody struct {
	io.ReadCloser
	wanted context.Context
	// left is negative if the length is unknown.
	left int64
}

func (b *lingeringBody) Read(into []byte) (int, error) {
	if err := b.wanted.Err(); err != nil {
		return 0, err
	}
	n, err := b.ReadCloser.Read(into)
	b.left -= int64(n)
	return n, err
}

func (b *lingeringBody) Close() error {
	if b.wanted.Err() != nil && b.left <= mostDrained {
		_, _ = io.CopyN(io.Discard, b.ReadCloser, mostDrained+1)
	}
	return b.ReadCloser.Close()
}
