package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

// Split lets links share a TCP port with a web server, by each caller's first
// byte. Neither waits for the other, and closing either listener closes the port.
func Split(shared net.Listener) (links, web net.Listener) {
	s := &splitter{Listener: shared, silent: NewSocketTable(strangersShare()), links: make(chan net.Conn), web: make(chan net.Conn)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return half{s, s.links}, half{s, s.web}
}

type splitter struct {
	net.Listener
	ctx     context.Context
	cancel  context.CancelFunc
	started sync.Once
	// silent has the callers that have yet to send anything.
	silent     *SocketTable
	links, web chan net.Conn
}

type half struct {
	*splitter
	calls chan net.Conn
}

func (h half) Accept() (net.Conn, error) {
	h.started.Do(func() { go h.run() }) // until then the kernel holds the callers
	select {
	case socket := <-h.calls:
		return socket, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (s *splitter) Close() error {
	s.cancel()
	return s.Listener.Close()
}

func (s *splitter) run() {
	for s.ctx.Err() == nil {
		if socket, err := s.Accept(); err == nil {
			go s.sort(socket)
		} else {
			time.Sleep(firstRedial) // closed, or out of descriptors
		}
	}
}

func (s *splitter) sort(socket net.Conn) {
	first, err := s.peek(socket)
	if err != nil {
		_ = socket.Close()
		return
	}
	to := s.web
	if first == preface {
		to = s.links
	}
	select {
	case to <- socket:
	case <-s.ctx.Done():
		_ = socket.Close()
	}
}

// peek leaves the first byte to be read. It gives 0 for a caller that has hung up.
func (s *splitter) peek(socket net.Conn) (byte, error) {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err = errors.Join(err, socket.SetReadDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return 0, err
	}
	var first [1]byte
	arrived := func(fd uintptr) bool {
		_, _, err := syscall.Recvfrom(int(fd), first[:], syscall.MSG_PEEK)
		return !errors.Is(err, syscall.EAGAIN)
	}
	var known bool
	if err = raw.Control(func(fd uintptr) { known = arrived(fd) }); !known {
		s.silent.Track(socket, http.StateNew)
		err = raw.Read(arrived)
		s.silent.Track(socket, http.StateHijacked)
	}
	return first[0], errors.Join(err, socket.SetReadDeadline(time.Time{}))
}
