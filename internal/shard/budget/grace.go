package budget

import "time"

const (
	// UsualLag is how long work may wait for a core in a process that is not overloaded.
	UsualLag = 10 * time.Millisecond
	// MarkEvery is how often a process measures its lag.
	MarkEvery = 50 * time.Millisecond
	// ReaderTurns is how many turns at a core a reader of the links gets for each of another's, while it is behind.
	ReaderTurns = 4
	// A lag fades by one part in fading at each mark, so by half in half a second.
	fading = 15
	// A probe and its reply wait their turn many times, and for a storage node
	// that may be short of the same cores. So a reply gets graceFactor times the lag, up to mostGrace.
	graceFactor = 30
	mostGrace   = 4 * time.Second
)

// Faded returns what is left of a lag at the next mark. A pause is soon forgotten.
func Faded(lag time.Duration) time.Duration {
	lag = min(lag, mostGrace/graceFactor*2)
	return lag - lag/fading
}

// Grace returns how much longer than the deadline a storage node's reply may take, in a process
// with a given lag, where the reply may have lain unread in its socket for so long.
func Grace(lag, unread time.Duration) time.Duration {
	return min(mostGrace, unread+graceFactor*max(0, lag-UsualLag))
}
