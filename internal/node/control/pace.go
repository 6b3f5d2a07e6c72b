package control

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// A probe wakes another process, which costs half as much as a whole answer. At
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

	probeBurstSize = 12
	// slowestProbe makes a sweep of 200 nodes take 32 ms at the most.
	slowestProbe = 160 * time.Microsecond
	// A burst may follow sooner, once a quarter of the last is answered and the answers
	// have caught up. So probes get the cores that answers leave, on any machine.
	// Even instant replies leave fastestProbe for each probe, and fastestPart for each
	// subregion that was asked about meanwhile.
	fastestProbe = 8 * time.Microsecond
	fastestPart  = time.Microsecond
)

type pacer struct {
	// swamped is Options.Swamped, and may be nil.
	swamped func() bool
	// demandUntil runs ahead of the clock by the cost of recent queries.
	demandUntil roster.Time
	// gathered counts the subregions asked about since the last burst.
	gathered int
	// next is the storage node that the sweep has reached.
	next  int
	burst probeBurst
}

// probeBurst is the probes numbered first to last.
type probeBurst struct {
	first, last uint64
	sent        roster.Time
	parts       int
	// awaited is how many more replies the next burst waits for. Waiting for all would
	// leave the cores idle between bursts, and let one slow node set everyone's pace.
	awaited int
}

func (v *probeBurst) after(perProbe time.Duration) roster.Time {
	return v.sent.Add(time.Duration(v.last-v.first+1) * perProbe)
}

// asked counts a query about a given number of subregions. Demand is capped, so that a busy time
// ends soon after the queries do.
func (p *pacer) asked(now roster.Time, subregions int) {
	p.gathered += subregions
	p.demandUntil = min(max(p.demandUntil, now).Add(time.Duration(subregions)*demandCost), now.Add(2*demandBurst*demandCost))
}

func (p *pacer) calmAt() roster.Time { return p.demandUntil.Add(-demandBurst * demandCost) }

// due returns when probes may next go.
func (p *pacer) due() roster.Time {
	v := &p.burst
	due := min(p.calmAt(), v.after(slowestProbe))
	if v.awaited > 0 || p.swamped != nil && p.swamped() {
		return due
	}
	return min(due, v.after(fastestProbe).Add(time.Duration(v.parts)*fastestPart))
}

func (p *pacer) sent(now roster.Time, first, last uint64) {
	p.burst = probeBurst{first: first, last: last, sent: now, parts: p.gathered, awaited: int(last-first)/4 + 1}
	p.gathered = 0
}

func (p *pacer) answered(round uint64) {
	if v := &p.burst; v.first <= round && round <= v.last {
		v.awaited--
	}
}
