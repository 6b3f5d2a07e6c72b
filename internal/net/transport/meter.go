package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	udpHeader = 8
	// tcpHeader has timestamps. The packets that open a connection have synOptions more.
	tcpHeader, synOptions = 32, 8
)

func ipHeader(peer netip.AddrPort) int {
	if peer.Addr().Is4() {
		return 20
	}
	return 40
}

// meter counts the IP bytes of a storage node's sessions.
type meter struct {
	// sent and received leave out the TCP connections that are still open, which the kernel counts.
	sent, received atomic.Int64

	mu   sync.Mutex
	open map[*wire]bool
}

// Traffic returns the IP bytes of a storage node's sessions so far, with headers and handshakes.
func (l *Links) Traffic() (sent, received int64) {
	m := &l.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	for w := range m.open {
		up, down := w.traffic()
		sent, received = sent+up, received+down
	}
	return sent + m.sent.Load(), received + m.received.Load()
}

func (m *meter) watch(w *wire) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.open == nil {
		m.open = map[*wire]bool{}
	}
	m.open[w] = true
	w.closing = func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.open, w)
		sent, received := w.traffic()
		farewell := w.headers()
		m.sent.Add(sent + farewell)
		m.received.Add(received + farewell)
	}
}

// failedDial counts the first packet of a call, and its refusal. The kernel's own repeats of it are left out.
func (m *meter) failedDial(err error) {
	const syn, reset = 60, 40
	var failure net.Error
	if errors.Is(err, syscall.ECONNREFUSED) {
		m.sent.Add(syn)
		m.received.Add(reset)
	} else if errors.As(err, &failure) && failure.Timeout() && !errors.As(err, new(*net.DNSError)) {
		m.sent.Add(syn)
	}
}

func (w *wire) headers() int64 { return int64(ipHeader(w.remote()) + tcpHeader) }

func (w *wire) traffic() (sent, received int64) {
	out, in := countSegments(w.in.raw)
	return out.bytes + out.packets*w.headers() + synOptions, in.bytes + in.packets*w.headers() + synOptions
}

// segments is one direction of a TCP connection so far, with what was sent again.
type segments struct{ packets, bytes int64 }
