package control

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// A probe wakes another process, which costs more than a whole answer does. At
// the usual load each query's probes go out at once. At a busy time the
// process sweeps along the levee instead, a burst at a time, and each probe
// serves all the queries that have gathered since the last. A query's
// subregions are mostly side by side, so it waits half a sweep on average.
//
// Pacing affects only how long a query waits, never which replies it may rely on.
const (
	// Each subregion that a query asks about adds demandCost to a backlog that drains in real
	// time. The process is busy while that backlog exceeds demandBurst subregions.
	demandCost  = 100 * time.Microsecond
	demandBurst = 600

	probeBurstSize = 16
	// slowestProbe makes a sweep of 200 nodes take 32 ms at the most.
	slowestProbe = 160 * time.Microsecond
	// A burst may follow sooner, once most of the last is answered and the
	// queries that came meanwhile have had answerCost each. So probes get the
	// cores that answers leave, and a slower machine gets fewer of them.
	answerCost   = 40 * time.Microsecond
	fastestProbe = 30 * time.Microsecond
	// No timer of an idle process rings sooner than shortestPause, so a shorter one is left out.
	shortestPause = time.Millisecond
)

type pacer struct {
	// demandUntil runs ahead of the clock by the cost of recent queries.
	demandUntil roster.Time
	// gathered counts the queries since the last burst.
	gathered int
	// next is the storage node that the sweep has reached.
	next  int
	burst probeBurst
}

// probeBurst is the probes numbered first to last.
type probeBurst struct {
	first, last uint64
	sent        roster.Time
	queries     int
	// awaited is how many more replies make it mostly answered. Waiting for all
	// would let one slow node set everyone's pace.
	awaited int
	// followAt is when the next may go at a busy time.
	followAt roster.Time
}

func (v *probeBurst) after(perProbe time.Duration) roster.Time {
	return v.sent.Add(time.Duration(v.last-v.first+1) * perProbe)
}

// asked counts a query about a given number of subregions. Demand is capped, so that a busy time
// ends soon after the queries do.
func (p *pacer) asked(now roster.Time, subregions int) {
	p.gathered++
	p.demandUntil = min(max(p.demandUntil, now).Add(time.Duration(subregions)*demandCost), now.Add(2*demandBurst*demandCost))
}

func (p *pacer) calmAt() roster.Time { return p.demandUntil.Add(-demandBurst * demandCost) }

// due returns when probes may next go.
func (p *pacer) due() roster.Time { return min(p.calmAt(), p.burst.followAt) }

func (p *pacer) sent(now roster.Time, first, last uint64) {
	probes := int(last - first + 1)
	p.burst = probeBurst{first: first, last: last, sent: now, queries: p.gathered, awaited: probes - probes/4}
	p.burst.followAt, p.gathered = p.burst.after(slowestProbe), 0
}

func (p *pacer) answered(now roster.Time, round uint64) {
	v := &p.burst
	if round < v.first || round > v.last {
		return
	}
	v.awaited--
	if v.awaited != 0 {
		return
	}
	pause := time.Duration(v.queries) * answerCost
	if pause < shortestPause {
		pause = 0
	}
	v.followAt = min(v.followAt, max(v.after(fastestProbe), now.Add(pause)))
}
