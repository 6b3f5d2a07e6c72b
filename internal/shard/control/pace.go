package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
)

// A probe wakes another process, which costs half as much as a whole answer. So probes that are due
// go a burst at a time, in a sweep along the levee, and each serves all the queries that have gathered
// since the last. A query's subregions are mostly side by side, so it waits half a sweep on average.
//
// Replies drive the sweep, since no timer of an idle process rings within a millisecond. A burst goes
// once no more than two are on their way, unless answers are waiting for a core. So it suits a machine of
// any speed, and holds nothing back at the usual load. It never waits for longer than a timer's grain.
//
// Pacing affects only how long a query waits, never which replies it may rely on.
const (
	probeBurst = 8
	// However quick the replies, each probe takes probeCost, of time that can be saved up for a timer's grain.
	probeCost = 20 * time.Microsecond
)

type pacer struct {
	// swamped is Options.Swamped, and may be nil.
	swamped func() bool
	// awaited is the probes on their way, oldest first. The last burst went at sentAt.
	awaited []sentProbe
	sentAt  steady.Time
	// paidAt is when the probes so far will have been paid for.
	paidAt steady.Time
	// askedAt is when a follower's query last wanted a probe.
	askedAt steady.Time
	// next is the storage node that the sweep has reached.
	next int
}

type sentProbe struct {
	node int
	at   steady.Time
}

// due returns when the next burst may go.
func (p *pacer) due() steady.Time {
	switch {
	case len(p.awaited) > 2*probeBurst:
	case p.swamped == nil || !p.swamped():
		return p.paidAt
	case p.askedAt != 0 && p.sentAt.Sub(p.askedAt) < leastRepeat:
		return p.sentAt.Add(timerGrain / 4) // the followers have cores of their own, and must not wait for this one's
	}
	return p.sentAt.Add(timerGrain)
}

// sent takes one probe. Those that have been away for a timer's grain hold up no other.
func (p *pacer) sent(now steady.Time, node int) {
	if now != p.sentAt {
		p.awaited = slices.DeleteFunc(p.awaited, func(s sentProbe) bool { return now.Sub(s.at) >= timerGrain })
	}
	p.awaited, p.sentAt = append(p.awaited, sentProbe{node, now}), now
	p.paidAt = max(p.paidAt, now.Add(-timerGrain)).Add(probeCost)
}

// pause holds the next burst back for a timer's grain.
func (p *pacer) pause(now steady.Time) { p.paidAt = max(p.paidAt, now.Add(timerGrain)) }

// idle reports whether no reply is likely to come within a timer's grain.
func (p *pacer) idle(now steady.Time) bool {
	return len(p.awaited) == 0 || now.Sub(p.awaited[len(p.awaited)-1].at) >= timerGrain
}

func (p *pacer) answered(node int) {
	if i := slices.IndexFunc(p.awaited, func(s sentProbe) bool { return s.node == node }); i >= 0 {
		p.awaited = slices.Delete(p.awaited, i, i+1)
	}
}
