package transport

import (
	"sync/atomic"
	"time"
)

// manySockets is more than a few peers can keep full by flooding.
const manySockets = 8

// arrears knows since when a port has had datagrams waiting in many of its sockets, without a break.
type arrears struct{ since atomic.Pointer[time.Time] }

// found takes how many sockets have something to read. Its calls must not overlap.
func (a *arrears) found(sockets int) {
	switch {
	case sockets < manySockets:
		a.since.Store(nil)
	case a.since.Load() == nil:
		a.since.Store(new(time.Now()))
	}
}

// Behind returns for how long the process has not kept up with its datagrams. None has waited to be read for much longer.
func (l *Links) Behind() time.Duration {
	if l.port != nil {
		if since := l.port.arrears.since.Load(); since != nil {
			return time.Since(*since)
		}
	}
	return 0
}
