package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// Acknowledged returns how many bytes the peer has taken of a connection, or 0 if that is not known.
func Acknowledged(conn *net.TCPConn) (bytes uint64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails once the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes = info.Bytes_acked
			}
		})
	}
	return bytes
}

// LimitUnsent has writes wait once the kernel holds so many bytes that it has yet to send.
// They then keep pace with the link. Bytes in flight are not limited, so a fast link stays full.
func LimitUnsent(conn *net.TCPConn, bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
