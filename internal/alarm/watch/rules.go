package watch

import (
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// rulebook is the danger rules: the scenario's, and those that revisions have put in their place.
type rulebook struct {
	plan      *roster.Plan
	revisions *revision.Book
	// editions is oldest first, as of state. The first is the scenario's. They are never changed in place, since the judge shares them.
	editions []edition
	state    *revision.State
	// unreadable says why the last rules that were applied are not in force, if they are not.
	unreadable string
	retrials   retrials
}

// edition is which rules hold where, from one change of them or of the districts on. applied is zero for the scenario's.
type edition struct {
	*danger.Book
	applied api.Action
	// number is what a Raise of an earlier release names it by.
	number uint64
}

// follow takes the newest revisions. Whoever signed some rules has checked them, so ones
// that cannot be read are not from an honest process of this release, and leave the earlier ones in force.
func (b *rulebook) follow() {
	state := b.revisions.State()
	if state == b.state {
		return
	}
	b.state, b.unreadable = state, ""
	next := 1
	inForce := b.plan.InForce()
	for _, change := range danger.Changes(inForce, state) {
		applied := change.Applied
		if !change.Redraws() {
			b.unreadable = ""
		}
		if next < len(b.editions) && b.editions[next].applied == applied {
			next++
		} else if book, err := b.editions[next-1].After(inForce, change); err == nil {
			b.editions, next = append(slices.Clip(b.editions[:next]), edition{book, applied, change.Number}), next+1
		} else {
			b.unreadable = fmt.Sprintf("the rules of revision %d cannot be read, and are not in force: %v", applied.Revision, err)
		}
	}
	b.editions = b.editions[:next]
}

func (b *rulebook) current() *edition { return &b.editions[len(b.editions)-1] }

// asOf returns the edition that was in force once one had been read.
func (b *rulebook) asOf(read uint64) *edition {
	i := len(b.editions) - 1
	for i > 0 && b.editions[i].number > read {
		i--
	}
	return &b.editions[i]
}

// misdatedBy is how far an edition's date must be beyond a later one's, or the present, to have come from a wrong clock.
const misdatedBy = time.Minute

// during calls see with each edition that was in force in from < time <= to, with when it began and its share of that time.
// One that is dated after the next, or after checked, began at an unknown time since the one before. Both then count.
func (b *rulebook) during(from, to, checked roster.Time, see func(e *edition, began, from, to roster.Time)) {
	dateOf := func(i int) roster.Time { return roster.TimeOf(b.editions[i].applied.At.UTC()) }
	for i := len(b.editions) - 1; i >= 0 && from < to; i-- {
		first := i
		for first > 0 && dateOf(first).Add(-misdatedBy) > checked {
			first--
		}
		since := max(from, dateOf(first))
		if since < to {
			see(&b.editions[i], dateOf(first), since, to)
		}
		if first == i {
			to, checked = min(to, since), min(checked, dateOf(i))
		}
	}
}

// Rules returns those in force, with their defaults filled in.
func (w *Watcher) Rules() *api.Rules {
	book := &w.danger.rules
	book.follow()
	rules := book.current().Listed()
	rules.Unreadable = book.unreadable
	return rules
}

// LongestWindow returns how far from a reading the others can be with which it is judged.
func (w *Watcher) LongestWindow(s int) (longest time.Duration) {
	for _, r := range w.danger.rules.current().In(s) {
		longest = max(longest, r.Window())
	}
	return longest
}
