package catalog

import (
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/segment"
	"example.com/levee/internal/proto/steady"
)

// A segment is lost once each of its holders has failed to supply it. Nothing then waits for it, so
// its slots become gaps. The verdict is this process's own and is not stored: the holders are still
// asked, and the segment counts again if it turns up.

func (it *item) lost() bool { return it.stage == unread && it.givenUp }

func (it *item) awaited() bool { return it.stage == unread && !it.givenUp }

// GiveUp must be called about once a second. It returns the subregion's segments that it has just found to be lost.
func (c *Catalog) GiveUp(now steady.Time, s int) (lost []Entry) {
	// The wait leaves another process time to bring its own copy back to a holder.
	hope := func(c copyOf) bool { return c.missedAt == 0 || now.Sub(c.missedAt) < steady.Seldom }
	for it := range c.list(s).oldest(isMissed) {
		if !slices.ContainsFunc(it.copies[:len(c.Plan.Holders(s))], hope) {
			it.givenUp, lost = true, append(lost, it.Entry)
			c.mark(it)
		}
	}
	return lost
}

// Lost returns a subregion's lost segments, oldest first.
func (c *Catalog) Lost(s int) (lost []Entry) {
	for it := range c.list(s).oldest(isLost) {
		lost = append(lost, it.Entry)
	}
	return lost
}

// FirstMade returns when the first of an interval's segments was made, or roster.Never if it lists none.
func (c *Catalog) FirstMade(interval segment.Interval) roster.Time {
	made := roster.Never
	for _, it := range c.list(interval.Subregion).in(interval) {
		made = min(made, it.Made)
	}
	return made
}
