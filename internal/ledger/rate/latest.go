package rate

import (
	"cmp"
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

const (
	// windows is how many a Latest tries, each twice as long as the last.
	windows = 4
	// Periods is the fewest reporting periods in the shortest.
	Periods = 4
)

// Latest finds the rate at the end of some time. A fast change shows in a short window, and a slow one
// only in a long one. So it takes the shortest that shows a change, but goes no further back than the readings lie on one line.
type Latest struct {
	end      roster.Time
	shortest time.Duration
	// period is the longest that may pass between the last reading and the end.
	period time.Duration
	// parts has the readings that each window adds to the one before.
	parts [windows]Fit
	// wary demands that the shortest window rules a new rise out by itself, and not just that it has no sign of one.
	wary bool
}

// Until returns a Latest with no readings, for a network with the given reporting period.
func Until(end roster.Time, period time.Duration) Latest {
	return Latest{end: end, shortest: max(Window, Periods*period), period: period}
}

// From returns the time after which readings count.
func (l *Latest) From() roster.Time { return l.end.Add(-l.shortest << (windows - 1)) }

// Add takes in some readings, in any order, and passes over those of other times.
func (l *Latest) Add(f Fit) {
	for i := range l.parts {
		if f.last <= l.end && f.last > l.end.Add(-l.shortest<<i) {
			l.parts[i].Add(f)
			return
		}
	}
}

// Rate returns nil if the readings of the shortest window cover under a minute, or stop short of the end. No older rate stands in.
func (l *Latest) Rate() *api.Rate { return l.rateAllowing(func(*Fit) float64 { return 0 }) }

// rateAllowing adds a tilt to each window's margin.
func (l *Latest) rateAllowing(tilt func(*Fit) float64) *api.Rate {
	var sofar Fit
	return l.choose(func(i int) (newer, older, both Fit) {
		newer = sofar
		sofar.Add(l.parts[i])
		sofar.tilt = tilt(&sofar)
		return newer, l.parts[i], sofar
	})
}

// Uneven reports whether any window is.
func (l *Latest) Uneven() bool {
	var window Fit
	for _, part := range l.parts {
		if window.Add(part); window.Uneven() {
			return true
		}
	}
	return false
}

// choose takes the windows in turn from widen, each with the one before it and what it adds to that.
func (l *Latest) choose(widen func(i int) (newer, older, both Fit)) (found *api.Rate) {
	var newest *api.Rate
	var mayHaveBegun bool
	for i := range windows {
		newer, older, window := widen(i)
		if i == 0 && (!window.Covers(Window) || window.last <= l.end.Add(-l.period)) {
			return nil
		}
		r := window.Rate()
		if r == nil {
			continue
		}
		// One wild sensor widens the scatter until no bend shows, so the figures are compared too.
		if newest = cmp.Or(newest, r); found != nil && (bends(&newer, &older, &window) || math.Abs(r.PerMinute-newest.PerMinute) > api.SteadyWithin) {
			break
		}
		// A long calm does not rule out a rise that has just begun.
		if r == newest {
			mayHaveBegun = r.Direction == api.Unclear && (l.wary || window.Uneven() || LikelyFast(r))
		} else if r.Direction == api.Steady && mayHaveBegun {
			continue
		}
		if found = r; r.Clear() {
			break
		}
	}
	return found
}

// bend is the chi-square, with two degrees of freedom, that a straight line passes once in 100 tries.
const bend = 9.2

// bends reports whether two lines fit some readings markedly better than one. This is Chow's test.
func bends(newer, older, both *Fit) bool {
	apart := newer.residue() + older.residue()
	return both.residue()-apart > bend*max(rounding, apart/(both.freedom()-2))
}
