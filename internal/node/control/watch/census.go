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

// density returns how thickly the sensors in service stand now.
func (w *Watcher) density() roster.Density {
	return roster.Density{Plan: w.plan, In: func(s int) int { return w.census.in(s, w.clock.Date()).All() }}
}

// rulesIn returns an edition's rules for the sensors that a subregion has in service at some time.
func (o *dangerMonitor) rulesIn(e *edition, s int, at roster.Time) []*danger.Rule {
	return e.For(o.plan, s, o.census.in(s, at).Usual)
}
