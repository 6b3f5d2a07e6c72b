//go:build amd64 || arm64

package flash

import (
	"io"
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

// readAt and writeAt skip the runtime's bookkeeping for calls that may block. That wakes its monitor thread
// for each reading, which adds about a tenth to a calm process's CPU time. Every sensor waits for the call anyway.

func readAt(f *os.File, b []byte, at int64) (int, error) { return call(syscall.SYS_PREAD64, f, b, at) }

func writeAt(f *os.File, b []byte, at int64) (int, error) {
	return call(syscall.SYS_PWRITE64, f, b, at)
}

func call(trap uintptr, f *os.File, b []byte, at int64) (int, error) {
	defer runtime.KeepAlive(f)
	switch n, _, errno := syscall.RawSyscall6(trap, f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(at), 0, 0); {
	case errno != 0:
		return 0, errno
	case int(n) < len(b):
		return int(n), io.ErrUnexpectedEOF
	}
	return len(b), nil
}
