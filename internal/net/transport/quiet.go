package transport

import (
	"net"
	"sync"
)

// Quiet uses a TCP connection without waking the runtime's monitor thread, which then
// polls every 70 µs until the process is idle. It is safe for concurrent use.
type Quiet struct {
	tcp *net.TCPConn

	reading sync.Mutex
	in      *reader

	writing sync.Mutex
	// parts and taken are the argument and result of offer, which is made once, so that no call allocates.
	parts [2][]byte
	taken int
	offer func(fd uintptr) (done bool)
}

// NewQuiet leaves deadlines and closing to the connection.
func NewQuiet(tcp *net.TCPConn) *Quiet {
	raw, _ := tcp.SyscallConn() // it fails only for a connection that was never open
	q := &Quiet{tcp: tcp, in: newReader(raw)}
	q.offer = func(fd uintptr) bool {
		q.taken = writeBothNow(fd, &q.parts)
		return true
	}
	return q
}

func (q *Quiet) Read(b []byte) (int, error) {
	q.reading.Lock()
	defer q.reading.Unlock()
	return q.in.readStream(b)
}

// WriteBoth sends two pieces in one write. What the kernel does not take at once is written as usual, and so reports any failure.
func (q *Quiet) WriteBoth(first, second []byte) (int, error) {
	q.writing.Lock()
	defer q.writing.Unlock()
	q.parts, q.taken = [2][]byte{first, second}, 0
	_ = q.in.raw.Write(q.offer)
	if clear(q.parts[:]); q.taken == len(first)+len(second) {
		return q.taken, nil
	}
	ofFirst := min(q.taken, len(first))
	rest, err := (&net.Buffers{first[ofFirst:], second[q.taken-ofFirst:]}).WriteTo(q.tcp)
	return q.taken + int(rest), err
}
