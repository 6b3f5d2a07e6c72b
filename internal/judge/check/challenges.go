package check

import (
	"example.com/levee/api"
	"example.com/levee/internal/judge/loadgen"
	"example.com/levee/internal/proto/roster"
)

const rateWindow = 10 * second

// challenges measures how often each storage node of a scope is challenged.
type challenges struct {
	scope roster.Span
	// counters holds the last count, by control process and node.
	counters map[[2]int]int
	rates    map[int]*challengeRate
	observed interval
}

type challengeRate struct {
	total, inWindow, worst int
	window                 api.Time
}

func newChallenges(scope roster.Span) challenges {
	return challenges{scope: scope, counters: map[[2]int]int{}, rates: map[int]*challengeRate{}}
}

func (c *challenges) observe(o *loadgen.Observation) {
	at := o.At.Stamp()
	earliest(&c.observed.from, at)
	c.observed.to = at
	for _, node := range o.Nodes {
		key := [2]int{o.Control, node.Subregion}
		last, known := c.counters[key]
		c.counters[key] = node.Challenges
		if !known || node.Challenges == last || !c.scope.Contains(node.Subregion) {
			continue
		}
		if node.Challenges < last {
			last = 0 // the control process started again
		}
		rate := c.rates[node.Subregion]
		if rate == nil {
			rate = &challengeRate{}
			c.rates[node.Subregion] = rate
		}
		if rate.window != at/rateWindow {
			rate.window, rate.inWindow = at/rateWindow, 0
		}
		rate.total += node.Challenges - last
		rate.inWindow += node.Challenges - last
		rate.worst = max(rate.worst, rate.inWindow)
	}
}

func (c *challenges) sum() (busiest Challenges) {
	window := between(0, rateWindow)
	observed := max(between(c.observed.from, c.observed.to), window)
	for node, rate := range c.rates {
		busiest.merge(Challenges{node, float64(rate.total) / observed.Seconds(), float64(rate.worst) / window.Seconds()})
	}
	return busiest
}
