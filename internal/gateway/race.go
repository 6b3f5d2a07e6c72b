package gateway

import (
	"time"

	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/steady"
)

// A wide request waits for its slowest shard. A replica can be slow in ways that its pulses do not show, as when its
// queries queue for a core. So when a shard takes much longer than most, its twin is asked too, and the first reply counts.
//
// But both may be waiting for the same storage node, or be overloaded alike, and a race then only adds to their load.
// So a shard has one race in a while, unless the twin wins. The twin is then asked first. See journal/wide-reads.md.

const (
	// wideRequest is the fewest shards whose replies show how long one should take.
	wideRequest = 4
	// raceEvery is how often a shard may have a race that the twin does not win.
	raceEvery = 2 * time.Second
	// outrunFor is how long a replica that has lost one is asked second.
	outrunFor = 10 * time.Second
)

func (f *flight) isWide() bool { return len(f.request.Shares) >= wideRequest }

// noteSettled is called as each leg ends.
func (f *flight) noteSettled(now steady.Time) {
	if f.unsettled--; f.isWide() && f.unsettled == len(f.legs)/2 {
		f.stragglesAt = now.Add(max(now.Sub(f.sentAt), worthAskingLag))
	}
}

// straggles reports whether the leg has taken twice as long as half of its request's did.
func (l *leg) straggles(now steady.Time) bool {
	return l.flight.stragglesAt != 0 && now >= l.flight.stragglesAt
}

// watchEvery returns how often the leg's replicas are asked for their pulses.
func (l *leg) watchEvery(now steady.Time) time.Duration {
	if l.flight.isWide() && !l.straggles(now) {
		return watchWideEvery
	}
	return watchBusyEvery
}

// mayRace reports whether a leg straggles, and a replica could do better than the one that it waits for.
func (l *leg) mayRace(now steady.Time, next *replica) bool {
	if !l.straggles(now) || len(l.asked) > 1 {
		return false
	}
	if l.attempts[0].head != nil || next.pulse.Load == message.Overloaded {
		return false
	}
	first := l.asked[0]
	return now >= first.racesAt && next.rank() <= first.rank() && !first.quickerThan(next, now, worthAskingLag)
}

// isSlowAlike reports whether a twin has just had a race that it has not won, so that even an overdue leg should not ask it yet.
// When both replicas are overloaded every leg is overdue, and each would get all the shard's questions. The twin is still
// asked while it has twice the time that a sound one needs, and at once for a request with a limit, which has none to spare.
func (c *Core) isSlowAlike(now steady.Time, l *leg) bool {
	request, first := l.flight.request, l.asked[0]
	if !l.flight.isWide() || request.Limit > 0 || now >= first.racesAt || first.isOutrun(now) {
		return false
	}
	return now.Sub(l.flight.sentAt) < request.Patience-2*c.Deadline
}

// beginRace notes that a second replica is asked.
func (l *leg) beginRace(now steady.Time) {
	l.raced = true
	for _, r := range l.replicas {
		r.racesAt = now.Add(raceEvery)
	}
}

// endRace takes the first reply, if there has been a race.
func (l *leg) endRace(now steady.Time, winner *replica) {
	if first := l.asked[0]; l.raced && winner != first {
		first.outrunUntil, winner.outrunUntil = now.Add(outrunFor), 0
		first.racesAt = now // for the other requests that wait for it
	}
}

func (r *replica) isOutrun(now steady.Time) bool { return now < r.outrunUntil }
