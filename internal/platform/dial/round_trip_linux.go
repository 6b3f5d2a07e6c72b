package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns that of a connection which took so long to make. The kernel's figure leaves out the program's waits for a core.
func roundTrip(conn net.Conn, took time.Duration) time.Duration {
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				took = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return took
}
