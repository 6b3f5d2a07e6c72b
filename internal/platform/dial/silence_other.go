//go:build !linux

package dial

import (
	"syscall"
	"time"
)

// GiveUpAfter returns a Control that does nothing: only Linux is asked to limit how long TCP sends.
func GiveUpAfter(time.Duration) func(_, _ string, raw syscall.RawConn) error {
	return func(string, string, syscall.RawConn) error { return nil }
}
