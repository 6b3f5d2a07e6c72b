package watch

import (
	"time"

	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
)

// recountAfter is how long a count of a subregion's sensors is used. It takes a walk through several hundred.
const recountAfter = 5 * time.Second

// census has each subregion's last count of its sensors in service.
type census struct {
	plan   *roster.Plan
	ledger *ledger.Ledger
	counts map[int]datedCount
}

type datedCount struct {
	ledger.Headcount
	at roster.Time
}

func (c *census) in(s int, now roster.Time) ledger.Headcount {
	count, found := c.counts[s]
	if !found || now.Sub(count.at).Abs() >= recountAfter {
		count = datedCount{c.ledger.InService(s, c.plan.PeriodAt(now)), now}
		c.counts[s] = count
	}
	return count.Headcount
}

// fewestEvery is how finely fewest looks. No default rule has a shorter window.
const fewestEvery = 20 * time.Second

// fewest returns the fewest sensors of each kind that a subregion had in service in some time, as Headcount.Usual.
func (c *census) fewest(s int, from, to roster.Time) [roster.Kinds]int {
	fewest := c.in(s, to).Usual
	for at := max(from, c.plan.Start); c.plan.PeriodAt(at) <= c.plan.PeriodAt(to-1); at = at.Add(max(c.plan.Period, fewestEvery)) {
		for kind, n := range c.ledger.InService(s, c.plan.PeriodAt(at)).Usual {
			fewest[kind] = min(fewest[kind], n)
		}
	}
	return fewest
}

// density returns how thickly the sensors in service stand now.
func (w *Watcher) density() roster.Density {
	return roster.Density{Plan: w.plan, In: func(s int) int { return w.census.in(s, w.clock.Date()).All() }}
}

// rulesIn returns an edition's rules for the sensors that a subregion has in service at some time.
func (o *dangerMonitor) rulesIn(e *edition, s int, at roster.Time) []*danger.Rule {
	return e.For(o.plan, s, o.census.in(s, at).Usual)
}
