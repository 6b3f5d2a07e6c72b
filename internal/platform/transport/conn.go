package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"example.com/levee/internal/platform/backhaul"
	"example.com/levee/internal/proto/message"
)

const (
	headerSize = 4
	// smallFrame is the largest that is handled without allocating.
	smallFrame = 16 << 10
)

// conn is one authenticated connection.
type conn struct {
	links      *Links
	peer       message.Addr
	generation int
	wire       *wire
	secured    *tls.Conn
	// datagrams is nil if no socket could be had for them.
	datagrams *datagrams
	// done is closed after the Handler's last call about this connection.
	done chan struct{}
	// in and out hold frames back while a backhaul is imitated.
	in, out delayLine

	// handling keeps the Handler's calls about datagrams from overlapping, and guards ended and reply.
	handling sync.Mutex
	ended    bool
	reply    [64]byte

	mu      sync.Mutex
	scratch []byte
}

func newConn(l *Links, who message.Addr, w *wire, secured *tls.Conn) *conn {
	return &conn{links: l, peer: who, wire: w, secured: secured, done: make(chan struct{})}
}

func (c *conn) close() { _ = c.wire.Close() }

func (c *conn) send(frame []byte) bool {
	conditions := c.links.conditionsFor(c.peer)
	if !conditions.Mute && !c.links.imitation.stream(&c.out, backhaul.Up, frame, c.write) {
		c.close()
		return false
	}
	return true
}

// sendDatagram uses the stream too, until datagrams are known to get through.
func (c *conn) sendDatagram(frame []byte) bool {
	if c.datagrams == nil || len(frame) > message.MaxDatagram {
		return c.send(frame)
	}
	switch {
	case c.links.conditionsFor(c.peer).Mute:
	case c.links.imitation == nil:
		c.datagrams.write(frame)
	default:
		c.links.imitation.datagram(backhaul.Up, frame, c.datagrams.write)
	}
	return c.datagrams.working() || c.send(frame)
}

func (c *conn) write(frame []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	framed := append(binary.BigEndian.AppendUint32(c.scratch[:0], uint32(len(frame))), frame...)
	if len(framed) <= smallFrame {
		c.scratch = framed
	}
	if _, err := c.secured.Write(framed); err != nil {
		c.close()
	}
}

// read returns after its last call of the Handler.
func (c *conn) read() error {
	defer c.end()
	switch g := c.links.gatherer; {
	case c.datagrams == nil:
	case g == nil:
		go c.readDatagrams()
	default:
		stop, err := g.watch(c)
		if err != nil {
			return err
		}
		defer stop()
	}
	deliver := func(frame []byte) {
		if c.admitted() {
			c.links.options.Receive(c.peer, frame)
			c.links.drained()
		}
	}
	return ReadFrames(c.secured, func(frame []byte) {
		if !c.links.conditionsFor(c.peer).Deaf && !c.links.imitation.stream(&c.in, backhaul.Down, frame, deliver) {
			c.close()
		}
	})
}

// readDatagrams returns when the socket is closed.
func (c *conn) readDatagrams() {
	buffer := make([]byte, maxSealed)
	for {
		size, err := c.datagrams.in.read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		c.takeDatagram(buffer[:size])
		c.links.drained()
	}
}

// takeDatagram leaves the call of Handler.Drained to its caller.
func (c *conn) takeDatagram(packet []byte) {
	switch frame, ok := c.datagrams.open(packet); {
	case !ok || c.links.conditionsFor(c.peer).Deaf:
	case c.links.imitation == nil:
		c.deliverDatagram(frame)
	default:
		c.links.imitation.datagram(backhaul.Down, frame, func(frame []byte) {
			c.deliverDatagram(frame)
			c.links.drained()
		})
	}
}

func (c *conn) deliverDatagram(frame []byte) {
	c.handling.Lock()
	defer c.handling.Unlock()
	if c.ended || !c.admitted() {
		return
	}
	if answer := c.links.options.Answer; answer != nil {
		if reply := answer(c.peer, frame, c.reply[:0]); len(reply) > 0 {
			c.sendDatagram(reply)
			return
		}
	}
	c.links.options.Receive(c.peer, frame)
}

func (c *conn) end() {
	c.in.stop()
	if c.datagrams != nil {
		_ = c.datagrams.socket.Close()
	}
	c.handling.Lock()
	defer c.handling.Unlock()
	c.ended = true
}

// ReadFrames visits length-prefixed frames until the stream fails.
func ReadFrames(stream io.Reader, visit func(frame []byte)) error {
	r := bufio.NewReaderSize(stream, 1024)
	var header [headerSize]byte
	var reused []byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size > MaxFrame {
			return fmt.Errorf("a frame of %d bytes; the limit is %d", size, MaxFrame)
		}
		frame := append(reused[:0], make([]byte, size)...)
		if size <= smallFrame {
			reused = frame
		}
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		visit(frame)
	}
}
