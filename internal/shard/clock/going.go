package clock

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// longestGap is how much of the time between two readings counts. A process that runs reads its clock
// more often. What passed while it did not run is for the other servers to show.
const longestGap = time.Second

// standSlack is how much a clock that does not go back may lose before it is moved on. While it
// stands, what other servers said of it earlier cannot be told from what they say now.
const standSlack = 50 * time.Millisecond

// plainStep is a step back that the Keeper cannot fail to see as a jump, whatever has passed since its last reading.
const plainStep = 2 * Tolerance

// runsAgainAfter is how long a clock must go without a step back to have stopped running backwards.
// One that loops steps back more often, unless its steps are jumps.
const runsAgainAfter = Tolerance + time.Second

// KeepGoing returns a wall clock that cannot stand still while the process runs, since all timed work would stop with it.
// Once the wall clock has fallen behind half the monotonic clock's pace, the readings go on at that pace.
// They are then those of a slow clock, which the Keeper finds out. The result is safe for concurrent use.
func KeepGoing(wall func() roster.Time, monotonic func() steady.Time) func() roster.Time {
	var mu sync.Mutex
	first, firstAt := wall(), monotonic()
	// One small step back is how a clock is put right, so only a run of them counts.
	standing, reversing := paced(first, firstAt, standSlack, 0), paced(first, firstAt, Tolerance, Tolerance)
	// sound is the last reading that was checked, if nothing had to be added to it.
	var sound atomic.Pointer[soundReading]
	return func() roster.Time {
		if last := sound.Load(); last != nil && monotonic().Sub(last.at) < checkEvery {
			if now := wall(); last.wall <= now && now.Sub(last.wall) < checkEvery {
				return now
			}
		}
		mu.Lock()
		defer mu.Unlock()
		now, at := wall(), monotonic()
		kept := reversing(standing(now, at), at)
		if kept == now {
			sound.Store(&soundReading{now, at})
		} else {
			sound.Store(nil)
		}
		return kept
	}
}

// checkEvery is how far either clock may move before KeepGoing takes its lock again, which all cores would otherwise contend for.
const checkEvery = time.Millisecond

type soundReading struct {
	wall roster.Time
	at   steady.Time
}

// paced adds to a clock's readings what it loses after the last, beyond some slack. A step back of over stepBack sets it anew.
func paced(last roster.Time, lastAt steady.Time, slack, stepBack time.Duration) func(roster.Time, steady.Time) roster.Time {
	// lost is at most slack, and added is what has been lost beyond that.
	var lost, added time.Duration
	// steppedAt is when it last stepped back, or 0 once it has run again.
	var steppedAt steady.Time
	return func(now roster.Time, at steady.Time) roster.Time {
		moved := now.Sub(last)
		lost += min(at.Sub(lastAt), longestGap)/2 - moved
		if -stepBack <= moved && moved < 0 {
			steppedAt = at
		}
		switch last, lastAt = now, at; {
		case steppedAt != 0 && at.Sub(steppedAt) >= runsAgainAfter: // those steps may have put it right
			lost, added, steppedAt = 0, 0, 0
		case moved > Tolerance, moved < -stepBack, lost <= 0 && added > plainStep: // it has been set, or runs again after long
			lost, added = 0, 0
		case lost <= 0: // it runs again, and the readings keep their pace until it has caught up with them
			lost, added = 0, max(0, added+lost)
		case lost > slack:
			lost, added = slack, added+lost-slack
		}
		return now.Add(added)
	}
}
