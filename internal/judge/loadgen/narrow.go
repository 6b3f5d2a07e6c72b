package loadgen

import (
	"math"
	"math/rand/v2"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Levee is what a Generator must know to name places and sensors.
type Levee struct {
	Subregions, Sensors int
	// Length is a subregion's, in metres.
	Length float64
}

// Narrowing adds queries with the km and sensors filters, at half the rate of
// the census. They have dice of their own, so they change no other query.
func (g *Generator) Narrowing(l Levee) *Generator {
	// Only the helpers for drawing places and windows are used.
	own := &Generator{mix: g.mix, scope: g.scope, random: rand.New(rand.NewPCG(g.seed+1, uint64(g.scope.First)))}
	g.steady(g.mix.Census/2, func() Query { return own.narrow(l) }, own.random.ExpFloat64)
	return g
}

// narrow follows some sensors, or looks at a length of levee that may cross a border.
func (g *Generator) narrow(l Levee) Query {
	q := Query{Class: Narrow, Query: api.Query{Kind: roster.Kind(g.random.IntN(roster.Kinds)).String(), Last: g.window(), AllGaps: g.chance(0.5)}}
	if g.chance(0.3) {
		q.Kind, q.Above = roster.Pressure.String(), new(AlarmLimit)
	}
	along := float64(g.place()) + g.random.Float64() // in subregions
	if g.chance(0.5) {
		// Ids run along the levee, and any two in a row measure both kinds.
		first := min(int(along/float64(l.Subregions)*float64(l.Sensors)), l.Sensors-2)
		q.Sensors = api.SensorSet{{first, min(first+1+g.random.IntN(20), l.Sensors-1)}}
	} else {
		km := func(subregions float64) float64 { return math.Round(subregions*l.Length) / 1000 }
		half := g.logUniform(0.02, 0.7)
		q.KM = &api.KMRange{From: km(max(0, along-half)), To: km(along + half)}
	}
	return q
}
