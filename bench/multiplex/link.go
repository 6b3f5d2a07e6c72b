package main

import (
	"net"
	"slices"
	"sync"
	"time"
)

// packet is how much one connection sends before another has its turn.
const packet = 1400

// link is a rate that connections share packet by packet, as behind a router that queues fairly. It has no delay and loses nothing.
type link struct {
	bytesPerSecond float64

	mu     sync.Mutex
	freeAt time.Time
}

// cross returns once so many bytes have had their turn.
func (l *link) cross(bytes int) {
	const slack = 5 * time.Millisecond // a sleep takes longer than it should, and the link must not idle for that
	l.mu.Lock()
	if earliest := time.Now().Add(-slack); l.freeAt.Before(earliest) {
		l.freeAt = earliest
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(bytes) / l.bytesPerSecond * float64(time.Second)))
	wait := time.Until(l.freeAt)
	l.mu.Unlock()
	time.Sleep(wait)
}

type linkListener struct {
	net.Listener
	link *link
}

func (l linkListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return linkConn{conn, l.link}, err
}

type linkConn struct {
	net.Conn
	link *link
}

func (c linkConn) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, packet) {
		c.link.cross(len(piece))
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
