package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// port is a control process's UDP port. Each session has a socket of its own on it,
// connected to wherever its node was last heard from. So one node's flood fills only its own
// buffer, and replies leave from the address that the node dialled.
//
// Datagrams from anywhere else come to the lobby, which finds their session by its id.
// A flood there can delay only a change of address, or keep a new session on TCP.
type port struct {
	lobby *net.UDPConn
	// gatherer is nil if each session reads its own socket.
	gatherer *gatherer
	arrears  arrears
	// capped is set if the system gives a socket less than burstRoom.
	capped bool

	mu       sync.Mutex
	sessions map[sessionID]*session
}

// ListenBeside opens the UDP port that has a TCP listener's address, for Options.Datagrams.
func ListenBeside(l net.Listener) (*net.UDPConn, error) {
	socket, err := (&net.ListenConfig{Control: shareAddress}).ListenPacket(context.Background(), "udp", l.Addr().String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// ListenOnLoopback finds a port that is free for both TCP and UDP.
func ListenOnLoopback() (net.Listener, *net.UDPConn, error) {
	const attempts = 100
	for attempt := 1; ; attempt++ {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, nil, err
		}
		datagrams, err := ListenBeside(l)
		if err == nil {
			return l, datagrams, nil
		}
		if err = errors.Join(err, l.Close()); attempt == attempts {
			return nil, nil, err
		}
	}
}

func shareAddress(_, _ string, raw syscall.RawConn) error {
	return setOption(raw, syscall.SOL_SOCKET, sharingOption, 1)
}

func newPort(lobby *net.UDPConn) (*port, error) {
	g, err := newGatherer()
	return &port{lobby: lobby, gatherer: g, capped: !growBuffer(lobby, burstRoom), sessions: map[sessionID]*session{}}, err
}

// growBuffer reports whether a socket has been given so much room. Linux caps that at net.core.rmem_max without an error.
func growBuffer(socket *net.UDPConn, room int) bool {
	raw, err := socket.SyscallConn()
	if errors.Join(err, socket.SetReadBuffer(room)) != nil {
		return false
	}
	var given int
	_ = control(raw, func(fd int) (err error) {
		given, err = syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUF)
		return err
	})
	return given >= room*bufferOverhead
}

// BuffersCapped reports whether the system gives a control process's sessions less room than they ask for.
func (l *Links) BuffersCapped() bool { return l.port != nil && l.port.capped }

func (p *port) start(running *sync.WaitGroup, drained func()) {
	running.Go(func() { p.readLobby(drained) })
	if p.gatherer != nil {
		running.Go(func() { p.gatherer.run(p.arrears.found, drained) })
	}
}

func (p *port) close() {
	_ = p.lobby.Close()
	if p.gatherer != nil {
		p.gatherer.close()
	}
}

func (p *port) readLobby(drained func()) {
	buffer := make([]byte, maxSealed)
	for {
		size, from, err := p.lobby.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if s := p.find(buffer[:max(size, 0)]); s != nil {
			s.takeDatagram(buffer[:size], unmapped(from))
			drained()
		}
	}
}

func (p *port) find(datagram []byte) *session {
	if len(datagram) < idSize {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sessions[sessionID(datagram)]
}

// add gives a session its socket. Until the node's first datagram, that is connected to where its call came from.
func (p *port) add(s *session) (err error) {
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(s.conn.wire.local()), Control: shareAddress}
	dialled, err := dialer.Dial("udp", s.conn.wire.remote().String())
	if err != nil {
		return err
	}
	var socket datagramSocket = dialled.(*net.UDPConn)
	if p.gatherer != nil {
		if socket, err = p.gatherer.adopt(dialled.(*net.UDPConn)); err != nil {
			return err
		}
	}
	if err := s.use(socket, netip.AddrPort{}); err != nil {
		return err
	}
	if p.gatherer == nil {
		s.conn.links.running.Go(s.read)
	} else if err := p.gatherer.watch(s); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions[s.id] != nil {
		s.conn.Close() // two have drawn the same id, so this one draws again
		return nil
	}
	p.sessions[s.id] = s
	return nil
}

// remove must come before the session's socket is closed.
func (p *port) remove(s *session) {
	if p.gatherer != nil {
		p.gatherer.forget(s)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sessions[s.id] == s {
		delete(p.sessions, s.id)
	}
}
