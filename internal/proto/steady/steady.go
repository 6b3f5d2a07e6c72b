// Package steady is the time on which timeouts run. Levee time can leap when a
// clock is put right, so the two are distinct types, and cannot be mixed by mistake.
package steady

import (
	"math"
	"time"
)

// Time is nanoseconds on one process's monotonic clock. It means nothing to another
// process. Hosts count from Start, so the zero Time is always long ago.
type Time int64

const (
	// Start is the first reading of a clock.
	Start = Time(365 * 24 * time.Hour)
	// Never is later than any reading.
	Never = Time(math.MaxInt64)
)

// Add returns the time that much later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how much later t is than u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
