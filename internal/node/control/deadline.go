package control

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// deadline is the one timer for all the probes and catch-ups that queries wait for.
type deadline struct {
	// length is how long a wait may last beyond the round trips that it needs.
	length time.Duration
	// next is no later than the first moment at which one of them is overdue.
	next steady.Time
	// excused is set while next has been put off because this process was held up. It is not
	// put off twice in a row.
	excused bool
	// grace is Options.Grace, and may be nil. granted is what it returned at the last review.
	grace   func() time.Duration
	granted time.Duration
	// slack is how much longer a process that is short of CPU waits before it adds to the work, by more probes or a second leader.
	slack time.Duration
}

// beat must be called once a beat. The slack fades slowly, and the grace no faster, so that what was put off still has its time.
func (d *deadline) beat() {
	if d.grace != nil {
		d.slack = max(min(d.grace()/4, heartbeat), d.slack*7/8)
	}
}

// watch has the timer cover a wait that could have ended at the given time, unless that is Never.
func (d *deadline) watch(expected steady.Time) {
	if expected != steady.Never {
		d.next = min(d.next, expected.Add(d.length))
	}
}

// review reports whether the timer has expired. If so it is cleared, and the caller must call
// passed for every wait, which sets it again.
func (d *deadline) review(now steady.Time) bool {
	if now < d.next {
		return false
	}
	// If this process was itself held up, the replies may be waiting to be read.
	if moment := d.length / 8; now.Sub(d.next) > moment && !d.excused && d.next != 0 {
		d.next, d.excused = now.Add(moment), true
		return false
	}
	d.next, d.excused = steady.Never, false
	if d.grace != nil {
		d.granted = max(d.grace(), 4*d.slack)
	}
	return true
}

// passed reports whether a wait is overdue. If not, it is watched again.
// A reply that this process has had no time to read is not late.
func (d *deadline) passed(now, expected steady.Time) bool {
	switch waited := now.Sub(expected); {
	case waited-d.granted >= d.length:
		return true
	case waited >= d.length:
		d.next = min(d.next, now.Add(d.length/8))
	default:
		d.watch(expected)
	}
	return false
}
