package clock

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

// raceSlack keeps the jitter between readings of two clocks from adding up to a gain.
const raceSlack = 50 * time.Millisecond

// mostDrag is more than one step back, or one stop of the machine, can add to race.dragged.
const mostDrag = Tolerance

// race is what the wall clock gains on the monotonic clock, by steps too small to be jumps.
type race struct {
	last steady.Time
	// behind is what the wall clock has lately lost, up to raceSlack.
	behind time.Duration
	// unvouched is what it has gained since another server last agreed with it.
	unvouched time.Duration
	// lately is what it has gained beyond a tenth of the time that has passed, and racedAt when that was last marked, or 0.
	lately  time.Duration
	racedAt steady.Time
	// dragged is what it has lately lost beyond a quarter of the time that has passed. It grows while KeepGoing makes up the readings.
	dragged time.Duration
}

// Raced reports whether the wall clock has run far too fast within some time. If the other servers' have too, only the sensors can tell, and they take a while.
func (k *Keeper) Raced(within time.Duration) bool {
	return k.race.racedAt != 0 && k.race.last.Sub(k.race.racedAt) < within
}

// gain returns how much of the wall clock's advance has not really passed. Without a monotonic clock that is none.
func (r *race) gain(advance time.Duration, monotonic func() steady.Time) time.Duration {
	if monotonic == nil {
		return 0
	}
	at := monotonic()
	lost := r.behind + max(0, at.Sub(r.last)) - advance
	if r.lately = max(0, r.lately+max(0, -lost)-max(0, at.Sub(r.last))/10); r.lately > Tolerance {
		r.lately, r.racedAt = Tolerance, at
	}
	if r.last != 0 {
		r.dragged = min(max(0, r.dragged+min(max(0, at.Sub(r.last)), longestGap)*3/4-advance), mostDrag+runsAgainAfter/2)
	}
	r.last, r.behind = at, min(max(0, lost), raceSlack)
	r.unvouched += max(0, -lost)
	return max(0, -lost)
}
