package loadgen

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

const year = 365 * 24 * time.Hour

// odd makes a query that an engineer would send only by a slip, or that sits on
// an edge: of the network's life, of the watermark, of the values that can be.
func (g *Generator) odd() Query {
	q := Query{Class: Odd, Query: api.Query{Kind: roster.Kind(g.random.IntN(roster.Kinds)).String(), Subregions: []int{g.place()}, AllGaps: g.chance(0.5)}}
	// span draws a length of time evenly over orders of magnitude.
	span := func(longest time.Duration) api.Time {
		return api.Time(g.logUniform(1, float64(longest.Milliseconds())))
	}
	now := g.began + api.Time(g.now.Milliseconds())
	switch kind := g.random.IntN(7); {
	case kind == 0 || g.began == 0: // often wholly after the watermark
		q.Last = time.Duration(span(scenario.ShortestWindow)) * time.Millisecond
	case kind == 1: // before the load, and mostly before the network
		q.To = g.began - span(20*year)
		q.From = q.To - span(year)
	case kind == 2: // across the network's start
		q.From, q.To = g.began-span(20*year), g.began+span(g.mix.MaxWindow)
	case kind == 3: // in the future
		q.From = now + span(20*year)
		q.To = q.From + span(year)
	case kind == 4: // across the present
		q.From, q.To = now-span(g.mix.MaxWindow), now+span(20*year)
	case kind == 5: // an instant
		q.To = now - span(g.mix.MaxWindow)
		q.From = q.To - 1
	default: // between two neighbouring values, or beyond all
		low := []float64{AlarmLimit, 1e6}[g.random.IntN(2)]
		q.Last, q.Above, q.Below = g.window(), &low, new(low+0.1)
	}
	return q
}
