package bell

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a timer file in the runtime's poller. Calls of set must not overlap.
type alarm struct {
	raw syscall.RawConn
	// apply gives the file next. It is made once, so that no call allocates.
	apply func(fd uintptr)
	next  unix.ItimerSpec
}

func newAlarm(ctx context.Context, ring func()) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	a, file := new(alarm), os.NewFile(uintptr(fd), "timer")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	if a.raw, err = file.SyscallConn(); err != nil {
		return nil, err
	}
	a.apply = func(fd uintptr) { _ = unix.TimerfdSettime(int(fd), 0, &a.next, nil) } // it fails only for a bad argument
	go func() {
		// The poller reports each time that the file goes off, and setting it empties it. So it is never read.
		_ = a.raw.Read(func(uintptr) (done bool) {
			ring()
			return false
		})
	}()
	return a, nil
}

func (a *alarm) set(wait time.Duration) {
	a.next.Value = unix.NsecToTimespec(max(1, wait.Nanoseconds())) // 0 would stop it
	_ = a.raw.Control(a.apply)                                     // it fails once ctx has ended
}

// wakeMonitor makes the kind of system call for which the runtime does so.
func wakeMonitor() { _, _, _ = syscall.Syscall(unix.SYS_GETPID, 0, 0, 0) }
