package rate

import (
	"math"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// windows is how many a Latest tries, each twice as long as the last.
const windows = 4

// Latest finds the rate at the end of some time. A fast change shows in a short window, and a slow one
// only in a long one. So it takes the shortest that shows a change, but none that a shorter one contradicts.
type Latest struct {
	end      roster.Time
	shortest time.Duration
	// parts has the readings that each window adds to the one before.
	parts [windows]Fit
}

// Until returns a Latest with no readings, for a network with the given reporting period.
func Until(end roster.Time, period time.Duration) Latest {
	return Latest{end: end, shortest: max(Window, 4*period)}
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

// Rate returns nil if no window has a rate.
func (l *Latest) Rate() (found *api.Rate) {
	var window Fit
	least, most := math.Inf(-1), math.Inf(1)
	for _, part := range l.parts {
		window.Add(part)
		r := window.Rate()
		if r == nil {
			continue
		}
		if r.PerMinute < least || r.PerMinute > most {
			break
		}
		if found = r; r.Clear() {
			break
		}
		// Half the margin, since an old rate that is passed off as the present one does more harm than a wide margin.
		least, most = max(least, r.PerMinute-r.Margin/2), min(most, r.PerMinute+r.Margin/2)
	}
	return found
}
