package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Acknowledged returns how many bytes the peer has taken of a connection, or 0 if that is not known.
func Acknowledged(conn *net.TCPConn) uint64 { return tcpInfo(conn).Bytes_acked }

// LeastRoundTrip returns the shortest recent round trip on a connection, or 0 if that cannot be told.
func LeastRoundTrip(conn *net.TCPConn) time.Duration {
	return time.Duration(tcpInfo(conn).Min_rtt) * time.Microsecond
}

func tcpInfo(conn *net.TCPConn) (info unix.TCPInfo) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // fails once the connection is closed
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

// LimitUnsent has writes wait once the kernel holds so many bytes that it has yet to send.
// They then keep pace with the link. Bytes in flight are not limited, so a fast link stays full.
func LimitUnsent(conn *net.TCPConn, bytes int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
