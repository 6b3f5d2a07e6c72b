package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const sharingOption = syscall.SO_REUSEADDR

// limitRetransmission ends a connection whose data stays unacknowledged.
// Otherwise TCP's back-off keeps a link dead long after a partition heals.
func limitRetransmission(raw syscall.RawConn) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds()))
}

// readNow and writeNow skip the runtime's bookkeeping for calls that may
// block, which these cannot. That bookkeeping wakes the monitor thread of an
// idle process, and costs more than the rest of a probe.
func readNow(fd uintptr, b []byte) (int, error)  { return transfer(syscall.SYS_READ, fd, b) }
func writeNow(fd uintptr, b []byte) (int, error) { return transfer(syscall.SYS_WRITE, fd, b) }

func transfer(call, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
