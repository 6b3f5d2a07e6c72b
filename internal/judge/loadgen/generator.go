// Package loadgen makes the engineers' queries, sends them on a schedule that
// does not wait for answers, and records what was sent and what came back.
package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/world/scenario"
)

// AlarmLimit is the pressure in kPa above which a reading is alarming.
const AlarmLimit = 80.0

const (
	exampleWidth = 16
	watchWindow  = 2 * time.Minute
)

// Never is the After of a Generator that has no more queries.
const Never time.Duration = math.MaxInt64

// Planned is a query and how long after the start of the load it is due.
type Planned struct {
	After time.Duration
	Query Query
}

// Generator makes a Mix's queries in order. The same seed gives the same ones.
type Generator struct {
	mix    scenario.Mix
	seed   uint64
	random *rand.Rand
	scope  roster.Span
	// watched is the scope as a query spells it.
	watched []int
	sources []source
	// dry and flooded divide the scope.
	dry, flooded region

	// began is when the load starts, if Dated has told, and now how long after
	// that the query being made is due.
	began api.Time
	now   time.Duration
	// dates is apart from random, so that Dated changes no other query.
	dates *rand.Rand
}

// source makes queries of one sort. Its draw makes the one that is due and
// returns the wait until the next.
type source struct {
	due  time.Duration
	draw func() (Query, time.Duration)
}

// NewGenerator returns a Generator for a valid Mix.
func NewGenerator(mix scenario.Mix, subregions int, seed uint64) *Generator {
	g := NewScopedGenerator(mix, roster.Span{Last: subregions - 1}, seed)
	g.watched = nil
	return g
}

// NewScopedGenerator returns a Generator whose queries stay within a scope
// of the levee, but for the share that ask about everywhere.
func NewScopedGenerator(mix scenario.Mix, scope roster.Span, seed uint64) *Generator {
	g := &Generator{
		mix: mix, seed: seed, scope: scope, watched: slices.Collect(scope.All),
		random: rand.New(rand.NewPCG(seed, uint64(scope.First))), dates: rand.New(rand.NewPCG(^seed, uint64(scope.First))),
	}
	g.mix.Hot = slices.DeleteFunc(slices.Clone(mix.Hot), func(s int) bool { return !scope.Contains(s) })
	if len(mix.Hot) == 0 {
		for range (scope.Len() + 19) / 20 {
			g.mix.Hot = append(g.mix.Hot, g.anywhere())
		}
	}
	g.steady(mix.Watch, g.watch, func() float64 { return 1 })
	g.steady(mix.Census, g.census, g.random.ExpFloat64)
	g.steady(mix.Odd, g.odd, g.random.ExpFloat64)
	g.dry, g.flooded = g.regions()
	g.steady(g.staffRate(), g.staffQuery, g.random.ExpFloat64)
	for _, b := range mix.Bursts {
		if scope.Contains(b.Subregion) {
			g.burst(b)
		}
	}
	for _, c := range mix.Crowds {
		g.crowd(c)
	}
	if every := mix.Center.WideAnswerEvery; every > 0 && g.hasCenter() {
		g.steady(1/every.Seconds(), func() Query { return everythingAlarming(scenario.ExampleWindow) }, func() float64 { return 1 })
	}
	return g
}

// Dated tells g when the load starts. Half of the census can then name windows
// that end in the past.
func (g *Generator) Dated(began roster.Time) *Generator {
	g.began = began.Stamp()
	return g
}

// Next returns the next query.
func (g *Generator) Next() Planned {
	first := &source{due: Never}
	for i := range g.sources {
		if g.sources[i].due < first.due {
			first = &g.sources[i]
		}
	}
	if first.due == Never {
		return Planned{After: Never}
	}
	g.now = first.due
	query, wait := first.draw()
	query.Crowded = slices.ContainsFunc(g.mix.Crowds, func(c scenario.Crowd) bool { return c.At <= g.now && (c.For == 0 || g.now < c.At+c.For) })
	planned := Planned{first.due, query}
	first.due += min(wait, Never-first.due)
	return planned
}

func (g *Generator) steady(rate float64, query func() Query, spacing func() float64) {
	if rate == 0 {
		return
	}
	g.sources = append(g.sources, source{draw: func() (Query, time.Duration) {
		return query(), time.Duration(min(spacing()/rate*float64(time.Second), float64(Never/2)))
	}})
}

func (g *Generator) crowd(c scenario.Crowd) {
	if g.staffRate() == 0 {
		return
	}
	query := func() Query {
		q := g.staffQuery()
		if c.Viewers {
			q.Asker = Viewers
		}
		return q
	}
	g.steady(g.staffRate()*(c.Times-1), query, func() float64 {
		if c.For > 0 && g.now >= c.At+c.For {
			return math.Inf(1)
		}
		return g.random.ExpFloat64()
	})
	g.sources[len(g.sources)-1].due = c.At
}

func (g *Generator) burst(b scenario.Burst) {
	sent := 0
	g.sources = append(g.sources, source{due: b.At, draw: func() (Query, time.Duration) {
		query := g.engineer(b.Subregion)
		switch sent++; {
		case sent%b.Queries != 0:
			return query, 0
		case b.Every == 0:
			return query, Never
		}
		return query, b.Every
	}})
}

func (g *Generator) watch() Query {
	return Query{Class: Watch, Query: api.Query{Kind: "pressure", Above: new(AlarmLimit), Subregions: g.watched, Last: watchWindow}}
}

func (g *Generator) census() Query {
	q := Query{Class: Census, Query: api.Query{
		Kind:       roster.Kind(g.random.IntN(roster.Kinds)).String(),
		Subregions: []int{g.place()}, Last: g.window(), AllGaps: true,
	}}
	if reach := min(g.now, g.mix.MaxWindow); g.began != 0 && reach >= scenario.ShortestWindow && g.dates.IntN(2) == 0 {
		back := scenario.ShortestWindow.Milliseconds() + g.dates.Int64N((reach-scenario.ShortestWindow).Milliseconds()+1)
		q.Last, q.From = 0, g.began+api.Time(g.now.Milliseconds()-back)
		q.To = q.From + api.Time(1+g.dates.Int64N(back))
	}
	return q
}

// engineer makes a query that covers subregion s.
func (g *Generator) engineer(s int) Query {
	q := Query{Class: Example, Query: api.Query{Kind: "pressure", Above: new(AlarmLimit), Last: scenario.ExampleWindow}}
	width := exampleWidth
	switch {
	case g.chance(g.mix.Everywhere):
		q.Class, q.Last = Everywhere, g.window()
		return q
	case g.chance(g.mix.Flood):
		q.Class, q.Above = Flood, new(g.mix.FloodAbove)
	case !g.chance(g.mix.Example):
		g.vary(&q)
		width = int(g.logUniform(1, float64(g.mix.MaxWidth+1)))
	}
	width = min(width, g.scope.Len())
	first := max(g.scope.First, min(s-g.random.IntN(width), g.scope.Last+1-width))
	q.Subregions = make([]int, width)
	for i := range q.Subregions {
		q.Subregions[i] = first + i
	}
	return q
}

func (g *Generator) vary(q *Query) {
	threshold := g.mix.MinAbove + g.random.Float64()*(g.mix.MaxAbove-g.mix.MinAbove)
	threshold = math.Round(threshold*10) / 10
	q.Class, q.Last, q.Above, q.AllGaps = Varied, g.window(), &threshold, g.chance(0.05)
	switch g.random.IntN(10) {
	case 0:
		q.Kind = "moisture"
	case 1:
		q.Above, q.Min, q.Max = nil, &threshold, new(math.Round(threshold)+10)
	case 2:
		q.Below = new(math.Round(threshold) + 10)
	}
}

func (g *Generator) place() int {
	if len(g.mix.Hot) > 0 && g.chance(g.mix.HotShare) {
		return g.mix.Hot[g.random.IntN(len(g.mix.Hot))]
	}
	return g.anywhere()
}

func (g *Generator) anywhere() int { return g.scope.First + g.random.IntN(g.scope.Len()) }

func (g *Generator) window() time.Duration {
	return time.Duration(g.logUniform(float64(scenario.ShortestWindow), float64(g.mix.MaxWindow))).Round(time.Second)
}

func (g *Generator) chance(share float64) bool { return g.random.Float64() < share }

func (g *Generator) logUniform(low, high float64) float64 {
	return low * math.Pow(high/low, g.random.Float64())
}
