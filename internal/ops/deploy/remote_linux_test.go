package deploy

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheKernelIsToldToGiveUpACallThatIsCutWhileItSends(t *testing.T) {
	a := newAuthority(t, planned(t, t.TempDir(), 8, machines(4)).Path)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: a.share("m3").ProveMachine}
	server.StartTLS()
	defer server.Close()
	machine, err := a.now().remote(Host{Name: "m3"})
	a.must(err)
	machine.addresses = []string{server.Listener.Addr().String()}
	conn, err := machine.dial(t.Context(), "tcp", "")
	a.must(err)
	defer conn.Close()
	raw, err := conn.(*tls.Conn).NetConn().(*net.TCPConn).SyscallConn()
	a.must(err)
	a.must(raw.Control(func(fd uintptr) {
		if ms, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); ms != int(cutTimeout.Milliseconds()) {
			t.Errorf("the limit is %d ms: %v", ms, err)
		}
	}))
}
