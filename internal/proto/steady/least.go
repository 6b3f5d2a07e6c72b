package steady

import "time"

// Least is the shortest of some durations that were measured lately, such as round trips.
type Least struct {
	// now is the least since began, and before that of the span before. Both are 0 at first.
	now, before time.Duration
	began       Time
}

// Add takes a measurement, which counts for between one and two spans of memory, or until two more have come.
func (l *Least) Add(now Time, d, memory time.Duration) {
	switch {
	case l.began == 0:
		*l = Least{d, d, now}
	case now.Sub(l.began) >= memory:
		*l = Least{d, l.now, now}
	}
	l.now = min(l.now, d)
}

// Known reports whether there has been a measurement.
func (l *Least) Known() bool { return l.began != 0 }

// Value returns the least, or 0 before the first.
func (l *Least) Value() time.Duration { return min(l.now, l.before) }
