package deploy

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// giveUpUnacknowledged ends a connection that is cut while it sends. No keep-alive
// probe goes out then, and the kernel would go on sending for a quarter of an hour.
func giveUpUnacknowledged(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(cutTimeout.Milliseconds()))
	})
}
