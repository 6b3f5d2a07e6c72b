package watch

import (
	"time"

	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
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

func newCensus(plan *roster.Plan, l *ledger.Ledger) *census {
	return &census{plan: plan, ledger: l, counts: map[int]datedCount{}}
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

// countEvery is how finely spells looks. No default rule has a shorter window.
const countEvery = 20 * time.Second

// steadySpell is a time, from the end of the one before, in which a subregion had at least so many sensors of each kind in service, as Headcount.Usual.
type steadySpell struct {
	until  roster.Time
	fewest [roster.Kinds]int
}

// spells divides a time where the count changes. It returns at least one.
func (c *census) spells(s int, from, to roster.Time) (all []steadySpell) {
	countAt := func(at roster.Time) [roster.Kinds]int {
		if c.plan.PeriodAt(at) >= c.plan.PeriodAt(to) {
			return c.in(s, to).Usual
		}
		return c.ledger.InService(s, c.plan.PeriodAt(at)).Usual
	}
	at := min(to, max(from, c.plan.Start))
	for before := countAt(at); at < to || all == nil; {
		at = min(to, at.Add(max(c.plan.Period, countEvery)))
		after := countAt(at)
		next := steadySpell{until: at}
		for kind := range next.fewest {
			next.fewest[kind] = min(before[kind], after[kind])
		}
		if before = after; all != nil && all[len(all)-1].fewest == next.fewest {
			all = all[:len(all)-1]
		}
		all = append(all, next)
	}
	return all
}

// density returns how thickly the sensors in service stand now.
func (w *Watcher) density() roster.Density {
	return roster.Density{Plan: w.plan, In: func(s int) int { return w.census.in(s, w.clock.Date()).All() }}
}

// rulesIn returns an edition's rules for the sensors that a subregion has in service at some time.
func (c *census) rulesIn(e *edition, s int, at roster.Time) []*danger.Rule {
	return e.For(c.plan, s, c.in(s, at).Usual)
}
