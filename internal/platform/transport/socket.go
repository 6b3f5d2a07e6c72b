package transport

import (
	"cmp"
	"errors"
	"syscall"
)

// reader and writer use a socket with no allocation for each call. Each serves
// one goroutine at a time.
type reader struct {
	raw syscall.RawConn
	// The call in progress, and attempt, which is bound to it once.
	into    []byte
	n       int
	err     error
	attempt func(fd uintptr) (done bool)
	once    func(fd uintptr)
}

func newReader(raw syscall.RawConn) *reader {
	r := &reader{raw: raw}
	r.attempt = func(fd uintptr) bool {
		r.n, r.err = readNow(fd, r.into)
		return !errors.Is(r.err, syscall.EAGAIN)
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

func newWriter(raw syscall.RawConn) *writer {
	w := &writer{raw: raw}
	w.attempt = func(fd uintptr) bool {
		if n, err := writeNow(fd, w.rest); err == nil {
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

func setOption(raw syscall.RawConn, level, option, value int) error {
	return control(raw, func(fd int) error { return syscall.SetsockoptInt(fd, level, option, value) })
}

func control(raw syscall.RawConn, do func(fd int) error) error {
	var failed error
	err := raw.Control(func(fd uintptr) { failed = do(int(fd)) })
	return errors.Join(err, failed)
}
