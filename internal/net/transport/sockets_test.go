package transport

import (
	"net"
	"net/http"
	"testing"
)

type fakeConn struct {
	net.Conn
	closed bool
}

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

func (t *SocketTable) call(states ...http.ConnState) *fakeConn {
	c := new(fakeConn)
	t.Track(c, http.StateNew)
	for _, state := range states {
		t.Track(c, state)
	}
	return c
}

func TestIdleCallersMakeRoomForOthers(t *testing.T) {
	table := NewSocketTable(10)
	working, client := table.call(http.StateActive), table.call(http.StateActive, http.StateIdle)
	var flood []*fakeConn
	for range 100 {
		flood = append(flood, table.call())
	}
	for i, c := range flood {
		if c.closed != (i < 92) {
			t.Fatalf("caller %d of 100: closed is %v", i, c.closed)
		}
	}
	if working.closed || client.closed {
		t.Fatal("the flood drove out a client")
	}
	table.Track(flood[0], http.StateIdle) // a late word of one that was closed
	for range 100 {
		table.call(http.StateActive, http.StateIdle)
	}
	if len(table.seats) != 10 || working.closed {
		t.Fatalf("%d connections are held", len(table.seats))
	}
}

func TestACallerIsRefusedOnlyWhileAllAreAtWork(t *testing.T) {
	table := NewSocketTable(2)
	first, second := table.call(http.StateActive), table.call(http.StateActive)
	if !table.call().closed || first.closed || second.closed {
		t.Fatal("the third caller should be the one to go")
	}
	table.Track(first, http.StateClosed)
	if table.call().closed {
		t.Fatal("a caller was refused with a place free")
	}
}
