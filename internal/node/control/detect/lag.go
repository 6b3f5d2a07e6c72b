package detect

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// lag is how long a storage node may still be catching up after it was out. It
// answers and logs new readings meanwhile, but its copies of its neighbours' logs,
// and theirs of its own, can be far behind. It is a stored format.
type lag struct {
	// WellAt is when the node was last known to be well.
	WellAt roster.Time
	// Until is when it must have caught up.
	Until roster.Time
}

const (
	// Catching up on a narrow link may take catchUp times as long as the outage, and mostLag at most.
	catchUp = 6
	mostLag = 4 * time.Hour
	// unseenOutage is the longest gap between looks that is not taken for an outage.
	// A control process that was away cannot know what it missed.
	unseenOutage = 2 * time.Minute
)

// observe takes whether the node has been well since the last look.
func (l *lag) observe(now roster.Time, well bool) {
	if l.WellAt == 0 || l.WellAt > now {
		l.WellAt = now
	}
	if out := now.Sub(l.WellAt); !well || out > unseenOutage {
		l.Until = max(l.Until, now.Add(catchUp*min(out, mostLag)))
	}
	l.Until = min(l.Until, now.Add(mostLag))
	if well {
		l.WellAt = now
	}
}
