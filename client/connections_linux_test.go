package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAQueryOnAConnectionThatDiedWithoutAWordIsSentAgain(t *testing.T) {
	t.Parallel()
	var first sync.Once
	sockets := make(chan *net.TCPConn, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		first.Do(func() { sockets <- c.(*net.TCPConn) })
		return ctx
	}
	server.Start()
	defer server.Close()
	c, err := New(Config{Servers: []string{server.URL}, Token: "token"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Do(t.Context(), http.MethodGet, "/healthz", nil); err != nil {
		t.Fatal(err)
	}
	raw, err := (<-sockets).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Do(t.Context(), http.MethodGet, "/healthz", nil); err != nil {
		t.Error(err)
	}
}
