package control

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/steady"
)

// A probe wakes another process, which costs half as much as a whole answer. At
// the usual load each query's probes go out at once. At a busy time the
// process sweeps along the levee instead, a burst at a time, and each probe
// serves all the queries that have gathered since the last. A query's
// subregions are mostly side by side, so it waits half a sweep on average.
//
// Replies drive the sweep, since no timer of an idle process rings within a
// millisecond. It keeps just enough probes on their way to fill the cores, and
// slows while answers wait for those. So it suits a machine of any speed.
//
// Pacing affects only how long a query waits, never which replies it may rely on.
const (
	// Each subregion that a query asks about adds demandCost to a backlog that drains in real
	// time. The process is busy while that backlog exceeds demandBurst subregions.
	demandCost  = 100 * time.Microsecond
	demandBurst = 600

	probeBurstSize = 8
	// A burst may go once no more than fewAwaited probes are on their way.
	fewAwaited = 18
	// slowestProbe makes a sweep of 200 nodes take 32 ms at the most.
	slowestProbe = 160 * time.Microsecond
	// A probe that has been away for forgetAfter holds up no other.
	forgetAfter = 2 * time.Millisecond
	// However quick the replies, each probe takes fastestProbe and each subregion that
	// is asked about fastestPart, of time that can be saved up for mostSaved.
	fastestProbe = 7 * time.Microsecond
	fastestPart  = 1250 * time.Nanosecond
	mostSaved    = time.Millisecond
)

type pacer struct {
	// swamped is Options.Swamped, and may be nil.
	swamped func() bool
	// demandUntil runs ahead of the clock by the cost of recent queries.
	demandUntil steady.Time
	// The next burst goes between soonest and latest.
	soonest, latest steady.Time
	// awaited is the probes on their way, oldest first.
	awaited []sentProbe
	// next is the storage node that the sweep has reached.
	next int
}

// asked counts a query about a given number of subregions. Demand is capped, so that a busy time
// ends soon after the queries do.
func (p *pacer) asked(now steady.Time, subregions int) {
	p.demandUntil = min(max(p.demandUntil, now).Add(time.Duration(subregions)*demandCost), now.Add(2*demandBurst*demandCost))
	p.spend(now, time.Duration(subregions)*fastestPart)
}

func (p *pacer) spend(now steady.Time, cost time.Duration) {
	p.soonest = min(max(p.soonest, now.Add(-mostSaved)).Add(cost), now.Add(mostSaved))
}

func (p *pacer) calmAt() steady.Time { return p.demandUntil.Add(-demandBurst * demandCost) }

// due returns when probes may next go.
func (p *pacer) due() steady.Time {
	due := min(p.calmAt(), p.latest)
	if len(p.awaited) > fewAwaited || p.swamped != nil && p.swamped() {
		return due
	}
	return min(due, p.soonest)
}

type sentProbe struct {
	node int
	at   steady.Time
}

// sent takes one probe of a burst.
func (p *pacer) sent(now steady.Time, node int) {
	p.spend(now, fastestProbe)
	p.awaited = append(p.awaited, sentProbe{node, now})
}

// burstEnded follows a burst of so many.
func (p *pacer) burstEnded(now steady.Time, probes int) {
	p.latest = now.Add(time.Duration(probes) * slowestProbe)
	p.awaited = slices.DeleteFunc(p.awaited, func(s sentProbe) bool { return now.Sub(s.at) >= forgetAfter })
}

func (p *pacer) answered(node int) {
	if i := slices.IndexFunc(p.awaited, func(s sentProbe) bool { return s.node == node }); i >= 0 {
		p.awaited = slices.Delete(p.awaited, i, i+1)
	}
}
