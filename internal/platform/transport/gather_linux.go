package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// gatherer reads the datagrams of all a process's connections on one goroutine.
// Many that come together then cost one wake-up. It takes one from each socket
// in turn, so a peer's flood gets no more than its share.
type gatherer struct {
	// poller is an epoll instance that watches the sockets. The runtime watches only it.
	poller *os.File
	raw    syscall.RawConn

	mu sync.Mutex
	// conns has each connection under its socket's descriptor.
	conns map[int32]*conn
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
	g := &gatherer{poller: os.NewFile(uintptr(fd), "datagram poller"), conns: map[int32]*conn{}}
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

// watch reads a connection's datagrams until stop is called, which must be before its socket is closed.
func (g *gatherer) watch(c *conn) (stop func(), err error) {
	var fd int
	change := func(op int) error {
		return control(c.datagrams.in.raw, func(socket int) error {
			fd = socket
			return control(g.raw, func(poller int) error {
				return unix.EpollCtl(poller, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
			})
		})
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := change(unix.EPOLL_CTL_ADD); err != nil {
		return nil, err
	}
	g.conns[int32(fd)] = c
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		_ = change(unix.EPOLL_CTL_DEL) // it fails only if the poller is closed
		delete(g.conns, int32(fd))
	}, nil
}

// run calls drained after each pass over the sockets, until close.
func (g *gatherer) run(drained func()) {
	events, buffer := make([]unix.EpollEvent, gatherAtOnce), make([]byte, maxSealed)
	var ready int
	poll := func(fd uintptr) (done bool) {
		var err error
		ready, err = unix.EpollWait(int(fd), events, 0)
		return ready > 0 || err != nil
	}
	for g.raw.Read(poll) == nil {
		for _, event := range events[:max(ready, 0)] {
			if c := g.conn(event.Fd); c != nil {
				c.takeDatagram(buffer[:c.datagrams.in.poll(buffer)])
			}
		}
		drained()
	}
}

func (g *gatherer) conn(fd int32) *conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.conns[fd]
}

func (g *gatherer) close() { _ = g.poller.Close() }
