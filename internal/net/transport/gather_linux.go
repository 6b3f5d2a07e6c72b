package transport

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// gatherer reads the datagrams of all a control process's sessions on one goroutine.
// Many that come together then cost one wake-up. It takes one from each socket
// in turn, so a peer's flood gets no more than its share.
type gatherer struct {
	// poller is an epoll instance that watches the sockets. The runtime watches only it.
	poller *os.File
	raw    syscall.RawConn

	mu sync.Mutex
	// sessions has each under its socket's descriptor.
	sessions map[int32]*session
}

// gatherAtOnce bounds the datagrams between two calls of Handler.Drained.
const gatherAtOnce = 32

func newGatherer() (*gatherer, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	g := &gatherer{poller: os.NewFile(uintptr(fd), "datagram poller"), sessions: map[int32]*session{}}
	g.raw, err = g.poller.SyscallConn()
	return g, err
}

// adopt takes a socket from the runtime's poller, which would wake a thread for each datagram in or out.
func (g *gatherer) adopt(socket *net.UDPConn) (datagramSocket, error) {
	defer func() { _ = socket.Close() }()
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	err = control(raw, func(original int) (err error) {
		fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	// NewFile leaves alone a descriptor that blocks.
	err = unix.SetNonblock(fd, false)
	file := os.NewFile(uintptr(fd), "datagrams")
	if err = errors.Join(err, unix.SetNonblock(fd, true)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// watch reads a session's socket until forget, which must come before that is closed.
func (g *gatherer) watch(s *session) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	fd, err := g.change(unix.EPOLL_CTL_ADD, s)
	if err == nil {
		g.sessions[fd] = s
	}
	return err
}

func (g *gatherer) forget(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	fd, _ := g.change(unix.EPOLL_CTL_DEL, s) // it fails only if the socket was not being watched
	delete(g.sessions, fd)
}

func (g *gatherer) change(op int, s *session) (fd int32, _ error) {
	err := control(s.in.raw, func(socket int) error {
		fd = int32(socket)
		return control(g.raw, func(poller int) error {
			return unix.EpollCtl(poller, op, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: fd})
		})
	})
	return fd, err
}

// run tells found how many sockets each pass has to read, and calls drained after it, until close.
func (g *gatherer) run(found func(sockets int), drained func()) {
	events, buffer := make([]unix.EpollEvent, gatherAtOnce), make([]byte, maxSealed)
	var ready int
	var busy streak
	poll := func(fd uintptr) (done bool) {
		var err error
		ready, err = readyNow(fd, events)
		found(ready)
		return busy.note(ready > 0) || err != nil
	}
	for g.raw.Read(poll) == nil {
		for _, event := range events[:max(ready, 0)] {
			if s := g.session(event.Fd); s != nil {
				s.takeDatagram(buffer[:s.in.poll(buffer)], netip.AddrPort{})
			}
		}
		drained()
	}
}

func (g *gatherer) session(fd int32) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.sessions[fd]
}

func (g *gatherer) close() { _ = g.poller.Close() }
