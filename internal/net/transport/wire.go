package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklog bounds the bytes that wait for one peer.
	maxBacklog = 4 * MaxFrame
	// silenceLimit is how long a peer's machine may leave packets unanswered.
	silenceLimit = 5 * time.Second
)

var errBacklog = errors.New("the peer is too far behind")

// wire is a socket whose Write never blocks. Bytes go straight to the kernel
// on the caller's goroutine; only what does not fit waits for another.
type wire struct {
	*net.TCPConn
	in     *reader
	closed atomic.Bool
	// blocks makes it an ordinary socket, once nothing waits.
	blocks atomic.Bool
	// closing, if set, is called once, while the socket is still open.
	closing func()

	mu  sync.Mutex
	out *writer
	// lead goes ahead of the first write, in the same packet.
	lead    []byte
	backlog []byte
	// draining is set while a goroutine owns the socket's sending side.
	draining bool
}

func newWire(socket net.Conn) (*wire, error) {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil, fmt.Errorf("%T is not a TCP connection", socket)
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &wire{TCPConn: tcp, in: newReader(raw), out: newWriter(raw, netip.AddrPort{})}, nil
}

func (w *wire) local() netip.AddrPort  { return unmapped(w.LocalAddr().(*net.TCPAddr).AddrPort()) }
func (w *wire) remote() netip.AddrPort { return unmapped(w.RemoteAddr().(*net.TCPAddr).AddrPort()) }

// limitSilence has the kernel end the connection once the peer's machine is gone.
func (w *wire) limitSilence() error {
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: silenceLimit, Interval: time.Second, Count: 2}
	return errors.Join(w.SetKeepAliveConfig(keepAlive), limitRetransmission(w.in.raw))
}

// allow puts a time limit on a step, such as a handshake. It closes the connection if ctx ends, or the
// time passes, before done is called.
func (w *wire) allow(ctx context.Context, limit time.Duration) (done func()) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	stop := context.AfterFunc(ctx, func() { _ = w.Close() })
	return func() {
		stop()
		cancel()
	}
}

func (w *wire) Close() error {
	if w.closed.Swap(true) {
		return nil
	}
	if w.closing != nil {
		w.closing()
	}
	return w.TCPConn.Close()
}

// waiting returns the bytes that the kernel has yet to be offered.
func (w *wire) waiting() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.backlog)
}

func (w *wire) Read(b []byte) (int, error) { return w.in.readStream(b) }

// Write gives the kernel what it will take now, and queues the rest for drain. If the socket has
// failed, drain finds that out.
func (w *wire) Write(b []byte) (_ int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed.Load() {
		return 0, net.ErrClosed
	}
	if w.blocks.Load() && !w.draining {
		return w.TCPConn.Write(b)
	}
	rest := b
	if w.lead != nil {
		rest, w.lead = append(w.lead, b...), nil
	}
	if !w.draining {
		if rest, err = w.out.offer(rest); err != nil {
			return 0, err
		}
	}
	if len(w.backlog)+len(rest) > maxBacklog {
		return 0, errBacklog
	}
	w.backlog = append(w.backlog, rest...)
	if len(w.backlog) > 0 && !w.draining {
		w.draining = true
		go w.drain()
	}
	return len(b), nil
}

func (w *wire) drain() {
	for {
		w.mu.Lock()
		b := w.backlog
		w.backlog, w.draining = nil, len(b) > 0
		w.mu.Unlock()
		if len(b) == 0 {
			return
		}
		if _, err := w.TCPConn.Write(b); err != nil {
			_ = w.Close()
		}
	}
}
