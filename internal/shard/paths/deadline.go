package paths

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// Deadline is the one timer for all the probes and catch-ups that queries wait for.
type Deadline struct {
	// Length is how long a wait may last beyond the round trips that it needs.
	Length time.Duration
	// next is no later than the first moment at which one of them is overdue.
	next steady.Time
	// excused is set while next has been put off because this process was held up. It is not
	// put off twice in a row.
	excused bool
	// Grace is the control node's option, and may be nil. granted is what it returned at the last review.
	Grace   func() time.Duration
	granted time.Duration
	// Slack is how much longer a process that is short of CPU waits before it adds to the work, by more probes or a second leader.
	Slack time.Duration
}

// Beat must be called once a beat. The slack fades slowly, and the grace no faster, so that what was put off still has its time.
func (d *Deadline) Beat() {
	if d.Grace != nil {
		d.Slack = max(min(d.Grace()/4, time.Second), d.Slack*7/8)
	}
}

// LastingGrace returns the grace as it fades.
func (d *Deadline) LastingGrace() time.Duration { return 4 * d.Slack }

// Watch has the timer cover a wait that could have ended at the given time, unless that is Never.
func (d *Deadline) Watch(expected steady.Time) {
	if expected != steady.Never {
		d.next = min(d.next, expected.Add(d.Length))
	}
}

// Review reports whether the timer has expired. If so it is cleared, and the caller must call
// Passed for every wait, which sets it again.
func (d *Deadline) Review(now steady.Time) bool {
	if now < d.next {
		return false
	}
	// If this process was itself held up, the replies may be waiting to be read.
	if moment := d.Length / 8; now.Sub(d.next) > moment && !d.excused && d.next != 0 {
		d.next, d.excused = now.Add(moment), true
		return false
	}
	d.next, d.excused = steady.Never, false
	if d.Grace != nil {
		d.granted = max(d.Grace(), d.LastingGrace())
	}
	return true
}

// Passed reports whether a wait is overdue. If not, it is watched again.
// A reply that this process has had no time to read is not late.
func (d *Deadline) Passed(now, expected steady.Time) bool {
	switch waited := now.Sub(expected); {
	case waited-d.granted >= d.Length:
		return true
	case waited >= d.Length:
		d.next = min(d.next, now.Add(d.Length/8))
	default:
		d.Watch(expected)
	}
	return false
}

// Due returns when Review must next be called.
func (d *Deadline) Due() steady.Time { return d.next }

// Allowance returns how long a reply may take on a link with a given round trip, before the deadline begins to run.
// A node that is catching up gets twice as long, since its backlog keeps the link's queue full. See journal/bugs/down-while-it-refills.md.
func Allowance(trip time.Duration, catchingUp bool) time.Duration {
	usual := trip + min(2*trip, steady.Moment)
	if catchingUp {
		return 2 * usual
	}
	return usual
}
