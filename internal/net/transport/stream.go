package transport

import (
	"context"
	"net"

	"example.com/levee/internal/proto/message"
)

// Stream is an authenticated connection for a protocol with its own framing.
// Writes do not block: they fail once the peer is maxBacklog behind.
// Conditions do not apply to it.
type Stream struct {
	net.Conn
	// Peer is whom the other end's certificate names.
	Peer message.Addr
	conn *Conn
}

// Close ends the connection at once.
func (s *Stream) Close() error { return s.conn.wire.Close() }

// Read fails once the peer's certificate is refused.
func (s *Stream) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if !s.conn.admitted() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *Conn) stream() *Stream {
	_ = c.wire.limitSilence() // it fails only on a socket that the first Read will find broken
	return &Stream{c.secured, c.Peer, c}
}

// DialStream opens a *Stream to a peer.
func (l *Links) DialStream(ctx context.Context, to message.Addr) (net.Conn, error) {
	c, err := l.dial(ctx, to)
	if err != nil {
		return nil, err
	}
	return c.stream(), nil
}

// ListenForStreams takes calls as Start does, but yields each as a *Stream.
// Closing the listener closes the Links.
func (l *Links) ListenForStreams() net.Listener {
	listener := streamListener{l, make(chan net.Conn)}
	l.running.Go(func() {
		l.listen(func(c *Conn) {
			select {
			case listener.calls <- c.stream():
			case <-l.ctx.Done():
				c.Close()
			}
		})
	})
	return listener
}

type streamListener struct {
	links *Links
	calls chan net.Conn
}

func (s streamListener) Accept() (net.Conn, error) {
	select {
	case c := <-s.calls:
		return c, nil
	case <-s.links.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s streamListener) Close() error {
	s.links.Close()
	return nil
}

func (s streamListener) Addr() net.Addr { return s.links.options.Listener.Addr() }
