package stream

import (
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"
)

// readerOf returns the client's end of a connection that is sent the chunks from now on.
func readerOf(ps *chunks) net.Conn {
	near, far := net.Pipe()
	first := ps.tail
	go func() {
		ps.deliver(near, first, new(place), func() bool { return true })
		near.Close()
	}()
	return far
}

func TestAReaderGetsEveryEventUntilItFallsBehind(t *testing.T) {
	ps := newChunks()
	conn := readerOf(ps)
	var want string
	for i, size := range []int{1, 1, 9000, 9000, 1, 40_000, 1, 1} {
		text := strings.Repeat(string(rune('a'+i)), size)
		ps.add([]byte(text), nil, time.Now())
		want += text
	}
	ps.add(make([]byte, 40_000), nil, time.Now().Add(-mostBehind))
	if got := string(must(io.ReadAll(conn))); got != want {
		t.Errorf("it was sent %d bytes, not the %d before the late event", len(got), len(want))
	}
}

// Readers wake each other, so one that is lost from the line would hang this test.
func TestEveryReaderIsWokenWhileOneIsStuck(t *testing.T) {
	ps := newChunks()
	defer readerOf(ps).Close()
	conns := make([]net.Conn, 50)
	for i := range conns {
		conns[i] = readerOf(ps)
	}
	for round := range 200 {
		var readers sync.WaitGroup
		burst := 1 + round%4
		for _, conn := range conns {
			readers.Go(func() { must(io.ReadFull(conn, make([]byte, burst))) })
		}
		for range burst {
			ps.add([]byte{1}, nil, time.Now())
			runtime.Gosched()
		}
		readers.Wait()
	}
	ps.end()
	for _, conn := range conns {
		if rest := must(io.ReadAll(conn)); len(rest) > 0 {
			t.Errorf("%d bytes too many", len(rest))
		}
	}
}

// writes records the size of each, on a connection that may be closed.
type writes struct {
	net.Conn
	closed error
	sizes  []int
}

func (w *writes) SetWriteDeadline(time.Time) error { return w.closed }

func (w *writes) Write(text []byte) (int, error) {
	w.sizes = append(w.sizes, len(text))
	return len(text), nil
}

func TestWaitingChunksShareAWriteAndAreLeftAsTheyWere(t *testing.T) {
	ps := newChunks()
	first, shared := ps.tail, make([]byte, 1, 9)
	for _, text := range [][]byte{shared, {1}, make([]byte, 16<<10-2), {1}} {
		ps.add(text, nil, time.Now())
	}
	ps.end()
	open, closed := new(writes), &writes{closed: net.ErrClosed}
	for _, conn := range []*writes{open, closed} {
		ps.deliver(conn, first, new(place), func() bool { return true })
	}
	if !slices.Equal(open.sizes, []int{16 << 10, 1}) || shared[:2][1] != 0 || closed.sizes != nil {
		t.Errorf("the writes are of %v, and %v with no deadline; the first chunk is %v", open.sizes, closed.sizes, shared[:2])
	}
}

func TestAReaderKeepsNoEventThatItHasSent(t *testing.T) {
	ps := newChunks()
	r, first := &Reader{feed: &feed{chunks: ps}, next: ps.tail}, weak.Make(ps.tail)
	server, client := net.Pipe()
	var delivering sync.WaitGroup
	delivering.Go(func() { r.Deliver(server, func() bool { return true }) })
	for range 3 {
		ps.add([]byte("x"), nil, time.Now())
		must(client.Read(make([]byte, 1)))
	}
	if runtime.GC(); first.Value() != nil {
		t.Error("the first event is still in memory, and with it all that follow")
	}
	ps.end()
	delivering.Wait()
	runtime.KeepAlive(r)
}
