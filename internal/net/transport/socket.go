package transport

import (
	"cmp"
	"errors"
	"io"
	"net/netip"
	"syscall"

	"example.com/levee/internal/platform/bell"
)

// reader and writer use a socket with no allocation for each call. Each serves
// one goroutine at a time.
type reader struct {
	raw syscall.RawConn
	// These are the argument and results of the call in progress. attempt is made once, so that no call
	// allocates a closure.
	into    []byte
	n       int
	err     error
	attempt func(fd uintptr) (done bool)
	once    func(fd uintptr)
	streak  streak
}

// streak counts the reads since a goroutine last had to wait. With the runtime's monitor
// thread asleep, a peer that kept one socket full would keep the process from all else.
type streak int

const longStreak = 16

func (s *streak) note(found bool) bool {
	if *s++; !found {
		*s = 0
	} else if *s%longStreak == 0 {
		bell.LongWork()
	}
	return found
}

func newReader(raw syscall.RawConn) *reader {
	r := &reader{raw: raw}
	r.attempt = func(fd uintptr) bool {
		r.n, r.err = readNow(fd, r.into)
		return r.streak.note(r.err == nil) || !errors.Is(r.err, syscall.EAGAIN)
	}
	r.once = func(fd uintptr) { r.n, r.err = readNow(fd, r.into) }
	return r
}

func (r *reader) read(b []byte) (int, error) {
	r.into, r.err = b, nil
	err := r.raw.Read(r.attempt)
	if err = cmp.Or(err, r.err); err != nil {
		return 0, err
	}
	return r.n, nil
}

func (r *reader) readStream(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	n, err := r.read(b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// poll does not wait, and returns 0 for any failure.
func (r *reader) poll(b []byte) int {
	r.into = b
	if r.raw.Control(r.once) != nil || r.err != nil {
		return 0
	}
	return r.n
}

type writer struct {
	raw     syscall.RawConn
	rest    []byte
	attempt func(fd uintptr) (done bool)
}

// newWriter takes a zero address for a socket that is connected.
func newWriter(raw syscall.RawConn, to netip.AddrPort) *writer {
	w, address := &writer{raw: raw}, addressOf(to)
	w.attempt = func(fd uintptr) bool {
		if n, err := writeNow(fd, w.rest, address); err == nil {
			w.rest = w.rest[n:]
		}
		return true
	}
	return w
}

// offer writes what the kernel will take now, and returns the rest. It fails
// only if the socket is closed.
func (w *writer) offer(b []byte) (rest []byte, err error) {
	w.rest = b
	err = w.raw.Write(w.attempt)
	rest, w.rest = w.rest, nil
	return rest, err
}

// connect points a UDP socket at another peer.
func connect(raw syscall.RawConn, to netip.AddrPort) error {
	return control(raw, func(fd int) error { return syscall.Connect(fd, sockaddr(to)) })
}

func sockaddr(a netip.AddrPort) syscall.Sockaddr {
	if a.Addr().Is4() {
		return &syscall.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &syscall.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

// unmapped gives an IPv4 address its own form, which a socket that takes both kinds does not.
func unmapped(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }

func setOption(raw syscall.RawConn, level, option, value int) error {
	return control(raw, func(fd int) error { return syscall.SetsockoptInt(fd, level, option, value) })
}

func control(raw syscall.RawConn, do func(fd int) error) error {
	var failed error
	err := raw.Control(func(fd uintptr) { failed = do(int(fd)) })
	return errors.Join(err, failed)
}
