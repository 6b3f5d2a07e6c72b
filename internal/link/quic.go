package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"example.com/levee/internal/peer"
)

// overQUIC carries frames on a QUIC stream, and datagrams as QUIC's own. It is
// on trial against TCP and UDP, so it imitates no backhaul and no cut.
var overQUIC = os.Getenv("LEVEE_TRANSPORT") == "quic"

var quicConfig = &quic.Config{EnableDatagrams: true, MaxIdleTimeout: silenceLimit + 2*time.Second, KeepAlivePeriod: 3 * time.Second,
	HandshakeIdleTimeout: dialTimeout + time.Second, DisablePathMTUDiscovery: true, InitialPacketSize: 1350}

// quicConn queues what it sends, since quic-go blocks when the network is slow.
type quicConn struct {
	conn              *quic.Conn
	frames, datagrams chan []byte
	done              chan struct{}
}

func (l *Links) startQUIC(dial []peer.Addr) {
	local := ":0"
	if l.options.Listener != nil {
		local = l.options.Listener.Addr().String()
	}
	socket, err := net.ListenPacket("udp", local)
	if err != nil {
		l.options.Log.Error("no socket for QUIC", "error", err)
		return
	}
	transport, config := &quic.Transport{Conn: socket}, l.tls.Clone()
	config.NextProtos = []string{"levee"}
	context.AfterFunc(l.ctx, func() { _ = errors.Join(transport.Close(), socket.Close()) })
	if l.options.Listener != nil {
		l.running.Go(func() { l.listenQUIC(transport, config) })
	}
	for _, to := range dial {
		l.running.Go(func() {
			for ; l.ctx.Err() == nil; l.sleep(5 * firstRedial) {
				if err := l.dialQUIC(transport, config.Clone(), to); err != nil && l.options.Down != nil {
					l.options.Down(to)
				}
			}
		})
	}
}

func (l *Links) listenQUIC(transport *quic.Transport, config *tls.Config) {
	listener, err := transport.Listen(config, quicConfig)
	for err == nil {
		var c *quic.Conn
		if c, err = listener.Accept(l.ctx); err != nil {
			return
		}
		if who, err := named(c.ConnectionState().TLS.PeerCertificates[0]); err == nil && l.options.Accept(who) {
			l.running.Go(func() { l.serveQUIC(c, who) })
		} else {
			_ = c.CloseWithError(0, "refused")
		}
	}
}

func (l *Links) dialQUIC(transport *quic.Transport, config *tls.Config, to peer.Addr) error {
	address, err := l.options.Resolve(to)
	if err != nil {
		return err
	}
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return err
	}
	config.ServerName = serverName(to)
	c, err := transport.Dial(l.ctx, remote, config, quicConfig)
	if err == nil {
		l.serveQUIC(c, to)
	}
	return err
}

func (l *Links) serveQUIC(conn *quic.Conn, who peer.Addr) {
	c := &quicConn{conn, make(chan []byte, 4096), make(chan []byte, 32), make(chan struct{})}
	defer close(c.done)
	if earlier, found := l.quic.Swap(who, c); found {
		_ = earlier.(*quicConn).conn.CloseWithError(0, "replaced")
		<-earlier.(*quicConn).done
	}
	var handling sync.Mutex
	deliver := func(frame []byte) {
		handling.Lock()
		defer handling.Unlock()
		l.options.Receive(who, frame)
	}
	var work sync.WaitGroup
	if out, err := conn.OpenUniStream(); err == nil {
		work.Go(func() { c.drain(c.frames, func(frame []byte) { _, _ = out.Write(frame) }) })
	}
	work.Go(func() { c.drain(c.datagrams, func(frame []byte) { _ = conn.SendDatagram(frame) }) })
	work.Go(func() {
		for frame, err := conn.ReceiveDatagram(l.ctx); err == nil; frame, err = conn.ReceiveDatagram(l.ctx) {
			deliver(frame)
		}
	})
	if in, err := conn.AcceptUniStream(l.ctx); err == nil {
		_ = ReadFrames(in, deliver)
	}
	_ = conn.CloseWithError(0, "")
	work.Wait()
	if l.options.Down != nil {
		l.options.Down(who)
	}
	l.quic.CompareAndDelete(who, c)
}

func (c *quicConn) drain(queue chan []byte, send func([]byte)) {
	for {
		select {
		case frame := <-queue:
			send(frame)
		case <-c.conn.Context().Done():
			return
		}
	}
}

func (l *Links) sendQUIC(to peer.Addr, frame []byte, datagram bool) bool {
	found, ok := l.quic.Load(to)
	if !ok {
		return false
	}
	c := found.(*quicConn)
	if datagram && len(frame) <= peer.MaxDatagram {
		select {
		case c.datagrams <- bytes.Clone(frame):
		default:
		}
		return true
	}
	select {
	case c.frames <- append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...):
		return true
	default:
		go func() { _ = c.conn.CloseWithError(0, errBacklog.Error()) }()
		return false
	}
}
