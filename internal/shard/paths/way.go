package paths

import (
	"time"

	"example.com/levee/internal/proto/steady"
)

const (
	// lateAfter is well over the round trip between two sound sites, with the wait for the peer's next word.
	lateAfter = 300 * time.Millisecond
	// A way is late once it has been so for lateFor. One stall counts for longestStall at most, so a pause or a restart is not enough.
	lateFor, longestStall = time.Second, 400 * time.Millisecond
	// It takes so many times as long to make up for that, of mostOwed at most. So a way that stalls every few seconds stays late.
	amends, mostOwed = 10, 1500 * time.Millisecond
	// cloggedAfter is more than a satellite link's round trip explains.
	cloggedAfter = 1500 * time.Millisecond
	// A word that takes queuedAfter longer than the quickest has stood in a queue.
	queuedAfter = lateAfter / 2
)

// Way is the connection to one peer. The peer's words queue behind its replies and batches, so their round trip is that of all it delivers.
type Way struct {
	// Trip is the latest round trip.
	Trip time.Duration
	// Late is set while the peer should not be waited for.
	Late bool

	timedAt, lateAt, queuedAt steady.Time
	owed, quickest            time.Duration
}

// Time takes the round trip of a word that has just come.
func (w *Way) Time(now steady.Time, trip time.Duration) {
	passed := min(now.Sub(w.timedAt), longestStall)
	if trip <= lateAfter {
		passed /= -amends
	} else {
		w.lateAt = now
	}
	if w.timedAt == 0 || trip < w.quickest {
		w.quickest = trip
	}
	if trip > w.quickest+queuedAfter {
		w.queuedAt = now
	}
	w.Trip, w.timedAt, w.owed = trip, now, min(max(w.owed+passed, 0), mostOwed)
	w.Late = w.owed >= lateFor || w.Late && w.owed > 0
}

// Slow reports whether the latest word was late.
func (w *Way) Slow() bool { return w.Trip > lateAfter }

// Clogged reports whether more bulk would only hold up what is on its way, and break the connection in the end.
func (w *Way) Clogged(now steady.Time) bool {
	return w.Late && now.Sub(w.timedAt)+w.Trip > cloggedAfter
}

// Prompt reports whether no word has been late for a Round, though the way may have yet to make up for earlier ones.
func (w *Way) Prompt(now steady.Time) bool {
	return now.Sub(w.lateAt) >= Round && now.Sub(w.timedAt) < lateAfter
}

// Queued reports whether a word has stood in a queue within a Round. That is the only sign of a link that can just carry a follower.
func (w *Way) Queued(now steady.Time) bool { return now.Sub(w.queuedAt) < Round }

// Troubled reports whether the way is late, or may be about to count so. One that stalls for seconds at a time is slow to.
func (w *Way) Troubled(now steady.Time) bool { return w.Late || !w.Prompt(now) }
