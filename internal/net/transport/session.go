package transport

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A session's packets begin on its TCP connection, and move to datagrams once those
// are known to get through. The storage node hails with an empty datagram, which the
// control process echoes. The node moves when it has the echo, and the control
// process when it has a packet that came as a datagram. Neither moves back: if datagrams
// stop, the session falls silent and is dropped, and the next begins on TCP again.
//
// From then on the TCP connection carries nothing. It stays open so that each end
// learns at once if the other's process dies.
const (
	// A hail is sent only along with a packet. The gap between hails grows from the first of these to the
	// last.
	firstHailGap, lastHailGap = 100 * time.Millisecond, time.Minute
	// burstRoom is the bytes of one session that may wait to be read, or for TCP. More are lost.
	burstRoom = 1 << 20
)

type datagramSocket interface {
	io.Closer
	syscall.Conn
}

// session is the part of a Conn that carries packets.
type session struct {
	conn *Conn
	id   sessionID
	// atNode says that this is the storage node's end.
	atNode bool
	// socket is nil if none could be had.
	socket datagramSocket
	in     *reader
	// headers is what IP and UDP add to a datagram.
	headers int

	opening sync.Mutex
	opener  opener

	// mu guards the rest.
	mu     sync.Mutex
	sealer sealer
	out    *writer
	// onUDP says that packets go as datagrams.
	onUDP bool
	// address is kept only by the control process.
	address  destination
	nextHail time.Time
	hailGap  time.Duration
}

func openSession(c *Conn, atNode bool) (_ *session, err error) {
	s := &session{conn: c, atNode: atNode, hailGap: firstHailGap, headers: ipHeader(c.wire.remote()) + udpHeader}
	s.id, s.sealer, s.opener, err = deriveKeys(c.secured, atNode)
	// TCP's keep-alives would be paid for. It gives up only if it has packets to carry, and cannot.
	if err = errors.Join(err, c.wire.SetKeepAlive(false), limitRetransmission(c.wire.in.raw)); err != nil {
		return nil, err
	}
	switch {
	case atNode:
		err = s.openAtNode()
	case c.links.port != nil:
		err = c.links.port.add(s)
	}
	if err != nil {
		c.links.options.Log.Warn("the link has no datagrams, so a lost packet will hold up the rest", "peer", c.Peer.String(), "error", err)
	}
	return s, nil
}

// openAtNode leaves the socket unconnected, so that each datagram has the address that the machine has then.
func (s *session) openAtNode() error {
	network, to := "udp6", s.conn.wire.remote()
	if to.Addr().Is4() {
		network = "udp4"
	}
	var local *net.UDPAddr
	if to.Addr().IsLoopback() {
		local = &net.UDPAddr{IP: s.conn.wire.local().Addr().AsSlice()}
	}
	socket, err := net.ListenUDP(network, local)
	if err != nil {
		return err
	}
	if err := s.use(socket, to); err != nil {
		return err
	}
	s.conn.links.running.Go(s.read)
	return nil
}

// use takes over a socket. For one that is connected, to is zero.
func (s *session) use(socket datagramSocket, to netip.AddrPort) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	_ = setOption(raw, syscall.SOL_SOCKET, syscall.SO_RCVBUF, burstRoom) // the system may allow less
	s.socket, s.in, s.out = socket, newReader(raw), newWriter(raw, to)
	return nil
}

func (s *session) close() {
	if s.socket == nil {
		return
	}
	if !s.atNode {
		s.conn.links.port.remove(s)
	}
	_ = s.socket.Close()
}

func (s *session) send(packet []byte) {
	switch l := s.conn.links; {
	case len(packet) == 0 || len(packet) > MaxPacket:
		l.options.Log.Error("a packet of this size cannot be sent", "to", s.conn.Peer.String(), "bytes", len(packet))
	case l.conditions.Load().Mute:
	case l.detour() == nil:
		s.transmit(packet)
	case !l.detour().Send(packet, s.transmit):
		l.meter.sent.Add(int64(s.headers + idSize + numberSize + len(packet) + tagSize)) // a lost packet is paid for too
	}
}

func (s *session) transmit(packet []byte) {
	s.mu.Lock()
	onUDP := s.onUDP
	if onUDP {
		s.writeDatagram(packet)
	}
	s.mu.Unlock()
	if onUDP {
		return
	}
	if s.conn.wire.waiting() < burstRoom {
		s.conn.write([][]byte{packet})
	}
	if s.atNode {
		s.hail()
	}
}

func (s *session) hail() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); s.socket != nil && !s.onUDP && !now.Before(s.nextHail) {
		s.nextHail, s.hailGap = now.Add(s.hailGap), min(2*s.hailGap, lastHailGap)
		s.writeDatagram(nil)
	}
}

// writeDatagram seals a packet and sends it over UDP. The caller holds s.mu.
func (s *session) writeDatagram(packet []byte) {
	cost := s.headers + numberSize + tokenSize + tagSize
	// A packet that may not go is lost. The token goes without it, if it can.
	if s.address.allows(cost + len(packet)) {
		s.writeWith(s.address.token, packet)
	} else if s.address.allows(cost) {
		s.writeWith(s.address.token, nil)
	}
}

// writeWith puts a token, unless it is nil, before the packet.
func (s *session) writeWith(token *addressToken, packet []byte) {
	var flags uint32
	if token != nil {
		flags, packet = flagNewAddress, slices.Concat(token[:], packet)
	}
	datagram, ok := s.sealer.seal(packet, flags)
	if !ok {
		s.conn.Close() // the next session has new keys
		return
	}
	// It may be lost here as anywhere.
	if rest, err := s.out.offer(datagram); s.atNode && err == nil && len(rest) == 0 {
		s.conn.links.meter.sent.Add(int64(s.headers + len(datagram)))
	}
}

// read returns when the socket is closed.
func (s *session) read() {
	buffer := make([]byte, maxSealed)
	for {
		size, err := s.in.read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.takeDatagram(buffer[:size], netip.AddrPort{})
		s.conn.links.drained()
	}
}

// takeDatagram opens a datagram and delivers its packet. The sender's address is given only if the
// datagram did not come to the session's own socket. The caller must call Handler.Drained afterwards.
func (s *session) takeDatagram(datagram []byte, from netip.AddrPort) {
	o, ok := s.open(datagram, from)
	if !ok {
		return
	}
	s.mu.Lock()
	s.address.hear(s.headers+len(datagram), o.token)
	switch {
	case s.atNode && o.token != nil:
		s.onUDP = true
		s.writeWith(o.token, nil)
	case s.atNode, len(o.packet) > 0:
		s.onUDP = true
	case o.token == nil:
		s.writeDatagram(nil)
	}
	s.mu.Unlock()
	if s.atNode && o.token != nil {
		s.hailOthers()
	}
	s.take(o.packet)
}

func (s *session) open(datagram []byte, from netip.AddrPort) (_ opened, ok bool) {
	switch {
	case len(datagram) < idSize: // the report of an earlier datagram's refusal, for one
		return opened{}, false
	case s.atNode:
		s.conn.links.meter.received.Add(int64(s.headers + len(datagram)))
	case sessionID(datagram) != s.id:
		return opened{}, false
	default:
		datagram = datagram[idSize:]
	}
	s.opening.Lock()
	defer s.opening.Unlock()
	o, ok := s.opener.open(datagram)
	if o.newest && from.IsValid() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if connect(s.in.raw, from) == nil { // or else with the next datagram
			s.address.move(time.Now(), from)
		}
	}
	return o, ok
}

// hailOthers shows the node's new address to its other control processes. An idle
// one would write to the old address until the node's next keep-alive.
func (s *session) hailOthers() {
	l := s.conn.links
	l.mu.Lock()
	conns := slices.Collect(maps.Values(l.conns))
	l.mu.Unlock()
	for _, c := range conns {
		if other := c.session.Load(); other != nil && other != s && other.socket != nil {
			other.mu.Lock()
			other.writeDatagram(nil)
			other.mu.Unlock()
		}
	}
}

// take is given each packet, whichever way it came.
func (s *session) take(packet []byte) {
	switch l := s.conn.links; {
	case len(packet) == 0 || l.conditions.Load().Deaf:
	case l.detour() == nil:
		s.conn.deliver(packet)
	default:
		l.detour().Receive(packet, func(packet []byte) {
			s.conn.deliver(packet)
			l.drained()
		})
	}
}
