package transport

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

const (
	// reserved is for the store's files, logs and pipes.
	reserved = 192
	// A listener always gets minShare connections. maxShare bounds their memory.
	minShare, maxShare = 8, 32768
)

// SocketShare returns how many connections one listener may hold, in a process that also keeps a
// given number of links, of two sockets each. It is half of the files that are left. The other
// half is for the calls to other processes that its callers cause.
func SocketShare(links int) int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a bad argument
	files := int(min(limit.Cur, 1<<30))
	return min(max((files-reserved-2*links)/2, minShare), maxShare)
}

// strangersShare returns how many callers may be held while it is not known who they are.
func strangersShare() int { return max(SocketShare(0)/4, minShare) }

// SocketTable keeps a listener's callers from using up the process's files, which
// its store needs too. A listener that merely stopped accepting would let idle
// callers lock everyone else out, so it closes one connection for each past its limit.
type SocketTable struct {
	limit int

	mu sync.Mutex
	// unused have yet to ask anything, and idle have had their answers; both
	// are oldest first. A connection that is at work is in neither.
	unused, idle list.List
	seats        map[net.Conn]seat
	// streams counts the connections that have left the table to stay open.
	streams int
}

type seat struct {
	list    *list.List
	element *list.Element
}

// NewSocketTable returns a table for at most limit connections.
func NewSocketTable(limit int) *SocketTable {
	return &SocketTable{limit: limit, seats: map[net.Conn]seat{}}
}

// Track follows a connection from StateNew until it is closed or hijacked. It
// fits http.Server.ConnState.
func (t *SocketTable) Track(c net.Conn, state http.ConnState) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.forget(c) && state != http.StateNew {
		return
	}
	switch state {
	case http.StateNew:
		if t.makeRoom() {
			t.seats[c] = seat{&t.unused, t.unused.PushBack(c)}
		} else {
			hangUp(c)
		}
	case http.StateIdle:
		t.seats[c] = seat{&t.idle, t.idle.PushBack(c)}
	case http.StateActive:
		t.seats[c] = seat{}
	default:
	}
}

// MostStreams returns how many streams leave a quarter of the table for other callers.
func (t *SocketTable) MostStreams() int { return t.limit * 3 / 2 }

// AddStreams counts n more hijacked connections that stay open. A negative n counts their ends. A
// stream causes no call to another process, so it counts as half a connection.
func (t *SocketTable) AddStreams(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams += n
}

func (t *SocketTable) forget(c net.Conn) (known bool) {
	p, known := t.seats[c]
	if p.list != nil {
		p.list.Remove(p.element)
	}
	delete(t.seats, c)
	return known
}

// makeRoom closes the oldest of the longer list, so that a flood of one sort
// does not drive out the other. It fails if every connection is at work.
func (t *SocketTable) makeRoom() bool {
	if len(t.seats)+t.streams/2 < t.limit {
		return true
	}
	oldest := t.unused.Front()
	if t.idle.Len() > t.unused.Len() {
		oldest = t.idle.Front()
	}
	if oldest == nil {
		return false
	}
	c := oldest.Value.(net.Conn)
	t.forget(c)
	hangUp(c)
	return true
}

// hangUp closes a connection without sending TLS's close_notify, which can block.
func hangUp(c net.Conn) {
	if secured, ok := c.(*tls.Conn); ok {
		c = secured.NetConn()
	}
	_ = c.Close()
}
