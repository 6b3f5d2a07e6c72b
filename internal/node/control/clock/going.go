package clock

import (
	"sync"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// longestGap is how much of the time between two readings counts. A process that runs reads its clock
// more often. What passed while it did not run is for the other servers to show.
const longestGap = time.Second

// KeepGoing returns a wall clock that cannot stand still while the process runs, since all timed work would stop with it.
// Once the wall clock has lost Tolerance against half the monotonic clock's pace, the readings go on at that pace.
// They are then those of a slow clock, which the Keeper finds out. The result is safe for concurrent use.
func KeepGoing(wall func() roster.Time, monotonic func() steady.Time) func() roster.Time {
	var mu sync.Mutex
	// lost is at most Tolerance, and added is what has been lost beyond that.
	var lost, added time.Duration
	last, lastAt := wall(), monotonic()
	return func() roster.Time {
		mu.Lock()
		defer mu.Unlock()
		now, at := wall(), monotonic()
		moved := now.Sub(last)
		lost += min(at.Sub(lastAt), longestGap)/2 - moved
		switch last, lastAt = now, at; {
		case lost <= 0 || moved.Abs() > Tolerance: // it runs again, or has been set
			lost, added = 0, 0
		case lost > Tolerance:
			lost, added = Tolerance, added+lost-Tolerance
		}
		return now.Add(added)
	}
}
