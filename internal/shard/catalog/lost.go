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

// Lost returns a subregion's lost segments, oldest first, but for the forgone.
func (c *Catalog) Lost(s int) (lost []Entry) {
	for it := range c.list(s).oldest(isLost) {
		if !c.forgone[it.ID] {
			lost = append(lost, it.Entry)
		}
	}
	return lost
}

// AbsentAfter returns a subregion's segments that were sealed from its logs after a time, and that the store lacks.
func (c *Catalog) AbsentAfter(s int, made roster.Time) (ids []segment.ID) {
	for it := range c.list(s).oldest(isAwaited) {
		if it.Made > made && !it.Imported && !c.Store.Has(it.ID) {
			ids = append(ids, it.ID)
		}
	}
	return ids
}

// Forgo notes that no reading is lost with some segments, since their originals are sealed again.
func (c *Catalog) Forgo(ids []segment.ID) {
	if c.forgone == nil {
		c.forgone = map[segment.ID]bool{}
	}
	for _, id := range ids {
		c.forgone[id] = true
	}
}

// FirstMade returns when the first of an interval's segments was made, or roster.Never if it lists none.
func (c *Catalog) FirstMade(interval segment.Interval) roster.Time {
	made := roster.Never
	for _, it := range c.list(interval.Subregion).in(interval) {
		made = min(made, it.Made)
	}
	return made
}
