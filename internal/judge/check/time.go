package check

import (
	"math"
	"time"

	"example.com/levee/api"
)

const (
	second  = api.Time(1000)
	minute  = 60 * second
	forever = api.Time(math.MaxInt64 / 2)
)

// interval includes both ends.
type interval struct{ from, to api.Time }

func (i interval) overlaps(o interval) bool { return i.from <= o.to && o.from <= i.to }

func millis(d time.Duration) api.Time { return api.Time(d.Milliseconds()) }

func between(from, to api.Time) time.Duration { return time.Duration(to-from) * time.Millisecond }

// earliest lowers *t to at. Zero stands for "not yet".
func earliest(t *api.Time, at api.Time) {
	if *t == 0 || at < *t {
		*t = at
	}
}

// before reports whether something had happened, at t, before the deadline.
func before(t, deadline api.Time) bool { return t != 0 && t < deadline }

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// within returns what two intervals share. It ends before it begins if that is nothing.
func (i interval) within(o interval) interval { return interval{max(i.from, o.from), min(i.to, o.to)} }
