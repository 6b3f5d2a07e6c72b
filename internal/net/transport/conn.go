package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"example.com/levee/internal/proto/message"
)

// MaxFrame bounds a frame, in bytes.
const MaxFrame = message.MaxMessage

const (
	headerSize = 4
	// smallFrame is the largest that is handled without allocating.
	smallFrame = 16 << 10
)

// Conn is one authenticated connection. What is sent on it never goes by a later one.
type Conn struct {
	// Peer is whom the other end's certificate names.
	Peer message.Addr

	links      *Links
	generation int
	bulk       bool
	wire       *wire
	secured    *tls.Conn
	// session is nil between control processes.
	session atomic.Pointer[session]
	// done is closed after the Handler's last call about this connection.
	done chan struct{}

	// handling keeps the Handler's calls apart, and guards up.
	handling sync.Mutex
	up       bool

	mu      sync.Mutex
	scratch []byte
}

// Close ends the connection at once. It does not wait for the Handler's Down, so a Handler may call it.
func (c *Conn) Close() { _ = c.wire.Close() }

// SendFrames copies frames to another control process in one write, without
// blocking. A peer that falls maxBacklog behind is dropped.
func (c *Conn) SendFrames(frames ...[]byte) {
	switch conditions := c.links.conditions.Load(); {
	case conditions.on(false).Mute:
	case conditions.Hold == nil:
		c.write(frames)
	default:
		for _, frame := range frames {
			if !c.wire.closed.Load() && !conditions.Hold(c.Peer, true, frame, func(frame []byte) { c.write([][]byte{frame}) }) {
				c.Close()
			}
		}
	}
}

// SendPacket copies a packet of 1 to MaxPacket bytes to the other end of a session, without blocking.
func (c *Conn) SendPacket(packet []byte) { c.session.Load().send(packet) }

func (c *Conn) isSession() bool { return c.links.isNode || c.Peer.Role == message.Storage }

func (c *Conn) write(frames [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	framed := c.scratch[:0]
	for _, frame := range frames {
		if len(frame) > MaxFrame {
			c.links.options.Log.Error("frame too large to send", "to", c.Peer.String(), "bytes", len(frame))
			c.Close()
			return
		}
		framed = append(binary.BigEndian.AppendUint32(framed, uint32(len(frame))), frame...)
	}
	if len(framed) <= smallFrame {
		c.scratch = framed
	}
	if _, err := c.secured.Write(framed); err != nil {
		c.Close()
	}
}

// run makes all the Handler's calls about the connection, and returns why it ended.
func (c *Conn) run(caller bool) error {
	defer c.Close()
	if !c.admitted() {
		return errors.New("its certificate was replaced during the handshake")
	}
	limit, take := MaxFrame, c.holdFrame
	if c.isSession() {
		s, err := openSession(c, caller)
		if err != nil {
			return err
		}
		defer s.close()
		c.session.Store(s)
		limit, take = MaxPacket, s.take
	} else if err := c.wire.limitSilence(); err != nil {
		return err
	}
	c.begin(caller)
	defer c.end()
	if c.isSession() && caller {
		c.session.Load().hail()
	}
	return readFrames(c.secured, limit, take, c.links.drained)
}

func (c *Conn) begin(caller bool) {
	c.handling.Lock()
	defer c.handling.Unlock()
	if !caller {
		c.welcome()
	}
	c.up = true
	c.links.options.Up(c)
}

func (c *Conn) end() {
	c.Close()
	c.handling.Lock()
	defer c.handling.Unlock()
	c.up = false
	c.links.options.Down(c)
}

func (c *Conn) holdFrame(frame []byte) {
	if hold := c.links.conditions.Load().Hold; hold == nil {
		c.takeFrame(frame)
	} else if !hold(c.Peer, false, frame, func(frame []byte) { c.takeFrame(frame); c.links.drained() }) {
		c.Close()
	}
}

// takeFrame passes a frame to the Handler unless the connection is closed. The end of a cut closes it,
// so no frame is delivered after one that was lost.
func (c *Conn) takeFrame(frame []byte) {
	if !c.links.conditions.Load().on(c.isSession()).Deaf && !c.wire.closed.Load() {
		c.deliver(frame)
	}
}

// deliver passes data to the Handler. The caller must call Handler.Drained afterwards.
func (c *Conn) deliver(data []byte) {
	c.handling.Lock()
	defer c.handling.Unlock()
	if c.up && c.admitted() {
		c.links.options.Receive(c, data)
	}
}

// ReadFrames visits length-prefixed frames until the stream fails.
func ReadFrames(stream io.Reader, visit func(frame []byte)) error {
	return readFrames(stream, MaxFrame, visit, func() {})
}

// readFrames calls drained before each read that may wait.
func readFrames(stream io.Reader, limit int, visit func(frame []byte), drained func()) error {
	r := bufio.NewReaderSize(announcedReader{stream, drained}, 1024)
	var header [headerSize]byte
	var reused []byte
	for {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size > uint32(limit) {
			return fmt.Errorf("a frame of %d bytes; the limit is %d", size, limit)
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

type announcedReader struct {
	stream io.Reader
	before func()
}

func (r announcedReader) Read(b []byte) (int, error) {
	r.before()
	return r.stream.Read(b)
}
