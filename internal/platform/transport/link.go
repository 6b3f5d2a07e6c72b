// Package transport carries frames between processes over mutual TLS. A peer is
// whoever its certificate names. Within one connection frames arrive in order
// and none is skipped: whatever loses a frame also ends the connection.
// Datagrams go beside them, and may be lost, doubled or out of order.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/message"
)

// MaxFrame bounds a frame, in bytes.
const MaxFrame = message.MaxMessage

const (
	// A fresh attempt finds a healed network sooner than TCP's back-off, but one
	// must have time to cross two satellite links and come back.
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// maxHandshakes bounds what callers who have proved nothing can hold. The oldest gives way.
	maxHandshakes = 256
	firstRedial   = 20 * time.Millisecond
	lastRedial    = 500 * time.Millisecond
)

// Handler is told what happens on the links. Calls about one peer come in
// order: Up, each Receive, Down. That of a datagram may overlap one of the
// stream. Calls about different peers are concurrent, and a call that blocks
// holds back that peer alone, but see Drained.
type Handler struct {
	// Accept says who may call. Nil means that the process only dials.
	Accept func(from message.Addr) bool
	// Receive gets each frame, which is valid only during the call.
	Receive func(from message.Addr, frame []byte)
	// Answer, if set, is offered each datagram's frame first. If it appends a reply,
	// that goes back as a datagram, and the frame goes no further.
	Answer func(from message.Addr, frame, reply []byte) []byte
	// Drained, if set, follows each run of Receives, and does what they can share. It
	// suits a process with many peers. All their datagrams may then be read by one
	// goroutine, so a Receive that blocks holds back everyone's.
	Drained func()
	// Up and Down are optional. Down also follows each dial that fails.
	Up, Down func(who message.Addr)
}

// Options configure a process's links.
type Options struct {
	Handler
	Identity Identity
	// Listener takes the calls that Accept allows. Links closes it.
	Listener net.Listener
	// Resolve finds a peer's host and port. It is asked before every dial.
	Resolve func(message.Addr) (string, error)
	// Backhaul is imitated on every connection but Streams.
	Backhaul backhaul.Link
	Log      *slog.Logger
}

// Links is all of one process's connections. It is safe for concurrent use.
type Links struct {
	options     Options
	tls         *tls.Config
	ctx         context.Context
	cancel      context.CancelFunc
	running     sync.WaitGroup
	imitation   *imitation
	generations generations
	// gatherer is nil if each connection reads its own datagrams.
	gatherer *gatherer
	impairments

	mu    sync.RWMutex
	conns map[message.Addr]*conn
}

// New prepares a process's links. Nothing reaches the Handler before Start.
func New(o Options) (*Links, error) {
	config, err := o.Identity.config()
	if err != nil {
		return nil, err
	}
	l := &Links{options: o, tls: config, imitation: imitate(o.Backhaul), conns: map[message.Addr]*conn{}}
	if o.Drained != nil {
		l.gatherer, err = newGatherer()
		if err != nil {
			return nil, err
		}
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

// Start takes calls, and keeps a connection to each of the given peers until
// Close. Of two processes, only one may dial the other.
func (l *Links) Start(dial ...message.Addr) {
	if l.options.Listener != nil {
		l.running.Go(func() { l.listen(func(c *conn) { l.serve(c, false) }) })
	}
	if l.gatherer != nil {
		l.running.Go(func() { l.gatherer.run(l.options.Drained) })
	}
	for _, to := range dial {
		l.running.Go(func() { l.keepDialing(to) })
	}
}

// Close ends every connection and waits for the Handler's last call.
func (l *Links) Close() {
	l.cancel()
	if l.gatherer != nil {
		l.gatherer.close()
	}
	l.running.Wait()
}

// Send copies a frame to a peer without blocking, and reports whether there
// was a connection to take it. A peer that falls maxBacklog behind is dropped.
// Each call costs a system call, so small items are best sent as one frame.
func (l *Links) Send(to message.Addr, frame []byte) bool {
	c := l.connTo(to)
	if c == nil {
		return false
	}
	if len(frame) > MaxFrame {
		l.options.Log.Error("frame too large to send", "to", to.String(), "bytes", len(frame))
		c.close()
		return false
	}
	return c.send(frame)
}

// SendDatagram is Send for a frame that should wait for no other, and whose
// sender repeats it or can do without it.
func (l *Links) SendDatagram(to message.Addr, frame []byte) bool {
	c := l.connTo(to)
	return c != nil && c.sendDatagram(frame)
}

func (l *Links) drained() {
	if l.options.Drained != nil {
		l.options.Drained()
	}
}

func (l *Links) connTo(who message.Addr) *conn {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.conns[who]
}

func (l *Links) listen(serve func(*conn)) {
	context.AfterFunc(l.ctx, func() { _ = l.options.Listener.Close() })
	handshakes := NewSocketTable(min(maxHandshakes, SocketShare(0)))
	for l.ctx.Err() == nil {
		socket, err := l.options.Listener.Accept()
		if err != nil {
			l.sleep(firstRedial) // closed, or out of descriptors
			continue
		}
		handshakes.Track(socket, http.StateNew)
		l.running.Go(func() {
			c, err := l.handshake(l.ctx, socket, tls.Server, l.tls)
			handshakes.Track(socket, http.StateHijacked)
			switch {
			case err != nil:
				l.options.Log.Debug("caller refused", "address", socket.RemoteAddr(), "error", err)
			case !l.options.Accept(c.peer):
				l.options.Log.Debug("caller refused", "peer", c.peer.String())
				c.close()
			default:
				serve(c)
			}
		})
	}
}

func (l *Links) keepDialing(to message.Addr) {
	for wait := firstRedial; l.ctx.Err() == nil; wait = min(2*wait, lastRedial) {
		if c, err := l.dial(l.ctx, to); err == nil {
			began := time.Now()
			l.serve(c, true)
			if time.Since(began) > lastRedial {
				wait = firstRedial
			}
		} else if l.options.Down != nil {
			l.options.Down(to)
		}
		l.sleep(wait)
	}
}

func (l *Links) dial(ctx context.Context, to message.Addr) (*conn, error) {
	address, err := l.options.Resolve(to)
	if err != nil {
		return nil, err
	}
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := l.tls.Clone()
	config.ServerName = ServerName(to)
	return l.handshake(ctx, socket, tls.Client, config)
}

func (l *Links) handshake(ctx context.Context, socket net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (c *conn, err error) {
	defer func() {
		if err != nil {
			_ = socket.Close()
		}
	}()
	w, err := newWire(socket)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := side(w, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	cert := secured.ConnectionState().PeerCertificates[0]
	who, err := named(cert)
	if err != nil {
		return nil, err
	}
	c = newConn(l, who, w, secured)
	c.generation = generationOf(cert)
	if !c.admitted() {
		return nil, fmt.Errorf("%s has been rekeyed since it got this certificate", who)
	}
	l.Require(who, c.generation)
	return c, nil
}

// serve reads a connection until it ends. It replaces any earlier one with
// the same peer, which may be left over from before that peer's restart.
func (l *Links) serve(c *conn, caller bool) {
	defer close(c.done)
	defer context.AfterFunc(l.ctx, c.close)()
	var err error
	c.datagrams, err = openDatagrams(c.secured, caller, l.gatherer)
	if err != nil {
		l.options.Log.Warn("link has no datagrams, so a lost packet will hold up queries", "peer", c.peer.String(), "error", err)
	}
	l.mu.Lock()
	earlier := l.conns[c.peer]
	l.conns[c.peer] = c
	l.mu.Unlock()
	if earlier != nil {
		earlier.close()
		<-earlier.done
	}
	if !c.admitted() {
		c.close() // it was refused while it was not yet listed
	}
	if l.options.Up != nil {
		l.options.Up(c.peer)
	}
	err = c.read()
	c.close()
	l.options.Log.Debug("link down", "peer", c.peer.String(), "error", err)
	if l.options.Down != nil {
		l.options.Down(c.peer)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conns[c.peer] == c {
		delete(l.conns, c.peer)
	}
}

func (l *Links) sleep(d time.Duration) {
	select {
	case <-l.ctx.Done():
	case <-time.After(d):
	}
}
