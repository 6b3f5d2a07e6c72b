package loadgen

import (
	"syscall"
	"time"
)

// nap sleeps for at most about d. On Linux time.Sleep rounds up to whole
// milliseconds, which would be charged to the query that is due.
func nap(d time.Duration) {
	span := syscall.NsecToTimespec(d.Nanoseconds())
	_ = syscall.Nanosleep(&span, nil) // a signal only ends it early
}
