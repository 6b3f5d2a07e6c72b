package httpapi

import (
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// readerOf returns the client's end of a connection that is sent the chunks from now on.
func readerOf(ps *feedChunks) net.Conn {
	near, far := net.Pipe()
	first := ps.tail
	go func() {
		ps.deliver(near, first, func() bool { return true })
		near.Close()
	}()
	return far
}

func TestAReaderGetsEveryEventUntilItFallsBehind(t *testing.T) {
	ps := newFeedChunks()
	conn := readerOf(ps)
	var want string
	for i, size := range []int{1, 1, 9000, 9000, 1, 40_000, 1, 1} {
		text := strings.Repeat(string(rune('a'+i)), size)
		ps.add([]byte(text), time.Now())
		want += text
	}
	ps.add(make([]byte, 40_000), time.Now().Add(-mostBehind))
	if got := string(must(io.ReadAll(conn))); got != want {
		t.Errorf("it was sent %d bytes, not the %d before the late event", len(got), len(want))
	}
}

// Readers wake each other, so one that is lost from the line would hang this test.
func TestEveryReaderIsWokenWhileOneIsStuck(t *testing.T) {
	ps := newFeedChunks()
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
			ps.add([]byte{1}, time.Now())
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
