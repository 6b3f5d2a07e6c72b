package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/levee/internal/proto/message"
)

// bulkProtocol is what a caller names in the handshake to get a Bulk.
const bulkProtocol = "bulk"

// Bulk is a second connection between two control processes, for a transfer that would hold up their frames.
// It is made on the same terms as the first, and leaves that alone. Writes block. A cut ends it.
type Bulk struct {
	net.Conn
	// Peer is whom the other end's certificate names.
	Peer message.Addr
	conn *Conn
}

func (c *Conn) asBulk() *Bulk {
	c.wire.blocks.Store(true)
	return &Bulk{Conn: c.secured, Peer: c.Peer, conn: c}
}

// Close ends the connection at once.
func (b *Bulk) Close() error { return b.conn.wire.Close() }

func (b *Bulk) Read(p []byte) (int, error) {
	n, err := b.Conn.Read(p)
	crossed := make(chan struct{})
	if !b.cross(false, p[:n], func([]byte) { close(crossed) }) {
		return 0, errCut
	}
	<-crossed
	return n, err
}

// Write ends the connection if it fails, which the next call reports.
func (b *Bulk) Write(p []byte) (int, error) {
	write := func(p []byte) {
		_ = b.SetWriteDeadline(time.Now().Add(silenceLimit)) // it fails only if Write does
		if _, err := b.Conn.Write(p); err != nil {
			b.conn.Close()
		}
	}
	if !b.cross(true, p, write) {
		return 0, errCut
	}
	return len(p), nil
}

// cross subjects some bytes to the Conditions.
func (b *Bulk) cross(sent bool, p []byte, next func([]byte)) (crosses bool) {
	switch conditions := b.conn.links.conditions.Load(); {
	case conditions.on(false).cut() || !b.conn.admitted() || b.conn.wire.closed.Load():
		return false
	case conditions.Hold != nil:
		return conditions.Hold(b.Peer, sent, p, next)
	}
	next(p)
	return true
}

// DialBulk opens a Bulk to another control process, which gets it in Handler.Bulk. The context bounds only the call.
func (l *Links) DialBulk(ctx context.Context, to message.Addr) (*Bulk, error) {
	c, err := l.call(ctx, to, bulkProtocol)
	if err != nil {
		return nil, err
	}
	return c.asBulk(), nil
}

func wantsBulk(hello *tls.ClientHelloInfo) bool {
	return slices.Contains(hello.SupportedProtos, bulkProtocol)
}

// accept says why a caller that has proved who it is may not go on, or returns nil.
func (l *Links) accept(c *Conn) error {
	switch {
	case c.bulk && (c.Peer.Role != message.Control || l.options.AcceptBulk == nil || !l.options.AcceptBulk(c.Peer)):
		return errors.New("there is nothing to send it")
	case !c.bulk && !l.options.Accept(c.Peer):
		return fmt.Errorf("%s may not call", c.Peer)
	}
	return nil
}

func (l *Links) serveBulk(c *Conn) {
	defer c.Close()
	defer context.AfterFunc(l.ctx, c.Close)()
	c.welcome()
	l.options.Bulk(c.asBulk())
}
