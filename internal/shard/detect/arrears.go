package detect

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// arrears is how long a storage node may still be catching up after it was out. It
// answers and logs new readings meanwhile, but its copies of its neighbours' logs,
// and theirs of its own, can be far behind. It is a stored format.
type arrears struct {
	// WellAt is when the node was last known to be well.
	WellAt roster.Time
	// Until is when it must have caught up.
	Until roster.Time
}

const (
	// Catching up on a narrow link may take catchUp times as long as the outage, and mostArrears at most.
	catchUp     = 6
	mostArrears = 4 * time.Hour
	// unseenOutage is the longest gap between looks that is not taken for an outage.
	// A control process that was away cannot know what it missed.
	unseenOutage = 2 * time.Minute
)

// observe takes whether the node has been well since the last look.
func (a *arrears) observe(now roster.Time, well bool) {
	if a.WellAt == 0 || a.WellAt > now {
		a.WellAt = now
	}
	if out := now.Sub(a.WellAt); !well || out > unseenOutage {
		a.Until = max(a.Until, now.Add(catchUp*min(out, mostArrears)))
	}
	a.Until = min(a.Until, now.Add(mostArrears))
	if well {
		a.WellAt = now
	}
}
