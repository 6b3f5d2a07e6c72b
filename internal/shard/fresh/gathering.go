package fresh

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

const (
	// SweepEvery is how far apart wide queries leave while they are gathered. They keep in step by the
	// clock, so a query about many shards waits for half of it on average, and not for the worst of them.
	SweepEvery = 80 * time.Millisecond

	// The load is judged over spans of loadSpan, and must be steady for steadySpans in a row.
	loadSpan    = 2 * time.Second
	steadySpans = 2
	// With fewer than fewestASpan, most queries would wait in vain. Over mostASpan, they come from clients
	// that ask again as soon as they have an answer, and who would be slowed down several times. National
	// queries do not count for that: each costs every shard, so their probes must not grow with their number.
	fewestASpan, mostASpan = 12, 120
	// Gathering goes on only while one query in worthOneIn finds another waiting.
	worthOneIn = 5
)

// Gathering has wide queries leave together under a steady load, since each would otherwise wake every storage node
// for itself. It takes queries that overlap to begin, so a client that asks one at a time is never kept waiting.
//
// It decides when a query's probes are asked for, and never which replies the query may rely on.
// The zero Gathering is ready for use.
type Gathering[Q any] struct {
	// held leave at leaveAt.
	held    []Q
	leaveAt steady.Time
	// waiting counts the queries that are held, or have left and are not yet done.
	waiting int

	// So many have come in the span that ends at spanEnds, and overlapped of them while another was waiting.
	came, overlapped int
	// national counts those of them that were.
	national int
	spanEnds steady.Time
	// loaded counts the spans in a row whose load was worth gathering.
	loaded int
}

// Hold takes a query that has just come, and reports whether it has kept it. Either way, Done must follow.
func (g *Gathering[Q]) Hold(now steady.Time, date roster.Time, q Q, national bool) (held bool) {
	if now >= g.spanEnds {
		g.endSpan(now)
	}
	if g.came++; g.waiting > 0 {
		g.overlapped++
	}
	if national {
		g.national++
	}
	if g.waiting++; !g.gathers() {
		return false
	}
	g.Keep(now, date, q)
	return true
}

// Keep holds a query until the next sweep, whatever the load. Done must not follow.
func (g *Gathering[Q]) Keep(now steady.Time, date roster.Time, q Q) {
	if len(g.held) == 0 {
		g.leaveAt = now.Add(SweepEvery - time.Duration(uint64(date)%uint64(SweepEvery)))
	}
	g.held = append(g.held, q)
}

func (g *Gathering[Q]) gathers() bool { return g.loaded >= steadySpans }

func (g *Gathering[Q]) endSpan(now steady.Time) {
	shared := g.overlapped > 0 || g.loaded > 0
	if g.gathers() {
		shared = worthOneIn*g.overlapped >= g.came
	}
	paused := now.Sub(g.spanEnds) > loadSpan/2
	if g.loaded++; !shared || paused || g.came < fewestASpan || g.came-g.national > mostASpan {
		g.loaded = 0
	}
	g.came, g.overlapped, g.national, g.spanEnds = 0, 0, 0, now.Add(loadSpan)
}

// Due returns when Release must be called.
func (g *Gathering[Q]) Due() steady.Time {
	if len(g.held) == 0 {
		return steady.Never
	}
	return g.leaveAt
}

// Release returns the queries that are held. It may be called early, if the nodes are to be probed anyway.
func (g *Gathering[Q]) Release() (released []Q) {
	released, g.held = g.held, nil
	return released
}

// Done says that a query has had its replies.
func (g *Gathering[Q]) Done() { g.waiting-- }
