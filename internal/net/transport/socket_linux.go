package transport

import (
	"encoding/binary"
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const sharingOption = syscall.SO_REUSEADDR

// bufferOverhead is how many times the size that it has granted the system reports for a buffer.
const bufferOverhead = 2

// limitRetransmission ends a connection whose data stays unacknowledged.
// Otherwise TCP's back-off keeps a link dead long after a partition heals.
func limitRetransmission(raw syscall.RawConn) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds()))
}

func limitSegments(raw syscall.RawConn, size int) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_MAXSEG, size)
}

func countSegments(raw syscall.RawConn) (out, in segments) {
	_ = control(raw, func(fd int) error { // it fails only on a closed socket
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			out, in = segments{int64(info.Segs_out), int64(info.Bytes_sent)}, segments{int64(info.Segs_in), int64(info.Bytes_received)}
		}
		return err
	})
	return out, in
}

// address is a sockaddr_in or sockaddr_in6, or nil for a connected socket's peer.
type address []byte

func addressOf(a netip.AddrPort) address {
	if !a.IsValid() {
		return nil
	}
	family, size, at := unix.AF_INET6, unix.SizeofSockaddrInet6, 8
	if a.Addr().Is4() {
		family, size, at = unix.AF_INET, unix.SizeofSockaddrInet4, 4
	}
	raw := make(address, size)
	binary.NativeEndian.PutUint16(raw, uint16(family))
	binary.BigEndian.PutUint16(raw[2:], a.Port())
	copy(raw[at:], a.Addr().AsSlice())
	return raw
}

// readNow and its like skip the runtime's bookkeeping for calls that may
// block, which these cannot. That bookkeeping wakes the monitor thread of an
// idle process, and costs more than the rest of a probe.
func readNow(fd uintptr, b []byte) (int, error) {
	return outcome(syscall.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0))
}

func writeNow(fd uintptr, b []byte, to address) (int, error) {
	return outcome(syscall.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)),
		unix.MSG_NOSIGNAL, uintptr(unsafe.Pointer(unsafe.SliceData(to))), uintptr(len(to))))
}

func readyNow(poller uintptr, events []unix.EpollEvent) (int, error) {
	return outcome(syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, poller, uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0))
}

// writeBothNow returns 0 for any failure.
func writeBothNow(fd uintptr, parts *[2][]byte) int {
	var vectors [len(parts)]unix.Iovec
	for i, part := range parts {
		vectors[i].Base = unsafe.SliceData(part)
		vectors[i].SetLen(len(part))
	}
	header := unix.Msghdr{Iov: &vectors[0]}
	header.SetIovlen(len(vectors))
	n, _ := outcome(syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&header)), unix.MSG_NOSIGNAL))
	return n
}

func outcome(n, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
