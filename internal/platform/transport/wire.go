package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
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
	in *reader

	mu      sync.Mutex
	out     *writer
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
	w := &wire{TCPConn: tcp, in: newReader(raw), out: newWriter(raw)}
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: silenceLimit, Interval: time.Second, Count: 2}
	return w, errors.Join(tcp.SetKeepAliveConfig(keepAlive), limitRetransmission(raw))
}

func (w *wire) Read(b []byte) (int, error) {
	n, err := w.in.read(b)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// Write leaves what the kernel will not take to drain, which meets any error again.
func (w *wire) Write(b []byte) (_ int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	rest := b
	if !w.draining {
		if rest, err = w.out.offer(b); err != nil {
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
