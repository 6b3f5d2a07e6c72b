//go:build !linux

package bell

import (
	"context"
	"time"
)

// alarm is the runtime's timer, since only Linux has timer files.
type alarm struct{ timer *time.Timer }

func newAlarm(_ context.Context, ring func()) (*alarm, error) {
	return &alarm{time.AfterFunc(longestWait, ring)}, nil
}

func (a *alarm) set(wait time.Duration) { a.timer.Reset(wait) }

func wakeMonitor() {}
