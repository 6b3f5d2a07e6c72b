package dial

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GiveUpAfter returns a net.Dialer's Control, which ends a connection whose data stays unacknowledged for so
// long. No keep-alive probe goes out meanwhile, and the kernel would go on sending for a quarter of an hour.
func GiveUpAfter(limit time.Duration) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
		})
	}
}
