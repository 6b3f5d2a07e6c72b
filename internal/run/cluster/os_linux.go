package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// runningProgram is this very program, even once its file has been replaced or removed. So a process that
// is started again is of the same release as the rest.
const runningProgram = "/proc/self/exe"

// showName has ps and top list this process under its program's name, and not runningProgram's.
func showName() { _ = os.WriteFile("/proc/self/comm", []byte(filepath.Base(os.Args[0])), 0) }

// childAttributes keep a child out of the terminal's signals, and have the
// kernel kill it, even if it is paused, when the thread that started it ends.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// adopt applies to this thread, and so to the processes that it starts. A policy that the user has chosen stays.
func (s scheduling) adopt() (restore func()) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(s.slack), 0, 0, 0)
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || !s.patient || usual.Policy != unix.SCHED_NORMAL {
		return func() {}
	}
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: usual.Nice}, 0)
	return func() { _ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: usual.Nice}, 0) }
}

// awaitStop returns once every thread of a child has stopped, or it has exited.
func awaitStop(pid int) {
	for errors.Is(unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}
