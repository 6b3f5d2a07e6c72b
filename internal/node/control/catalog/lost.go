package catalog

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

// A segment is lost once each of its holders has failed to supply it. Nothing then waits for it, so
// its slots become gaps. The verdict is this process's own and is not stored: the holders are still
// asked, and the segment counts again if it turns up.

const (
	// lostAfter leaves another process time to bring its own copy back to a holder.
	lostAfter = time.Minute
	// rottenPause keeps a holder's bad copy of a lost segment from being fetched over and over.
	rottenPause = time.Hour
)

func (it *item) lost() bool { return it.stage == unread && it.givenUp }

func (it *item) awaited() bool { return it.stage == unread && !it.givenUp }

func (h held) missedAt(now roster.Time) {
	if h.missed[h.rank] == 0 {
		h.missed[h.rank] = now
	}
}

// GiveUp must be called about once a second. It returns the subregion's segments that it has just found to be lost.
func (c *Catalog) GiveUp(now roster.Time, s int) (lost []Entry) {
	if c.list(s).count[unread] == 0 {
		return nil
	}
	hope := func(missed roster.Time) bool { return missed == 0 || now.Sub(missed) < lostAfter }
	for _, it := range c.list(s).items {
		if it.awaited() && !slices.ContainsFunc(it.missed[:len(c.Plan.Holders(s))], hope) {
			it.givenUp, lost = true, append(lost, it.Entry)
		}
	}
	return lost
}

// Lost returns a subregion's lost segments, oldest first.
func (c *Catalog) Lost(s int) (lost []Entry) {
	if c.list(s).count[unread] == 0 {
		return nil
	}
	for _, it := range c.list(s).items {
		if it.lost() {
			lost = append(lost, it.Entry)
		}
	}
	return lost
}
