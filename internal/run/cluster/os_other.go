//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

// Only Linux has a path for the running program.
const runningProgram = ""

func showName() {}

// childAttributes keep a child out of the terminal's signals. It exits when
// its orders end; if it is paused, the kernel hangs up its orphaned group.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func (scheduling) adopt() (restore func()) { return func() {} }

func awaitStop(int) { time.Sleep(50 * time.Millisecond) }
