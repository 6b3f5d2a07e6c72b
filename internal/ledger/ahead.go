package ledger

import (
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/platform/disk"
	"example.com/levee/internal/proto/roster"
)

// A captured node can log a captured sensor's reports with any date. Each takes a page and
// lengthens tracks that every checkpoint saves, and none would expire for years.

// farAhead is how far beyond most of the roster a slot may be dated and stay known. The months
// to come then cost no more than the retention's past, in which a cheat can list as much.
const farAhead = 30 * 24 * time.Hour

// ForgetFarAhead drops the slots that are farAhead of both a time on which deleting may rest, and most of the
// roster's reports. They are silent again. A Checkpoint must follow before the ledger is next changed.
func (l *Ledger) ForgetFarAhead(agreed roster.Time) {
	last := l.plan.PeriodAt(agreed.Add(farAhead))
	ahead := func(sub subregionState) bool { return sub.Paged.heardIn(run{last + 1, roster.MaxPeriods}) }
	if !slices.ContainsFunc(l.subregions, ahead) {
		return
	}
	last = max(last, l.plan.PeriodAt(l.Reported().Add(farAhead)))

	l.mu.Lock()
	defer l.mu.Unlock()
	l.touchAll()
	for s := range l.paged.All {
		sub := l.subregion(s)
		if sub.Paged.endAt(last) {
			sub.dirty = true
			l.staged = append(l.staged, disk.Change{Key: pageKey(s, last+1), End: pageKey(s, roster.MaxPeriods)})
			sub.Open = slices.DeleteFunc(sub.Open, func(p roster.Period) bool { return p > last })
			maps.DeleteFunc(sub.pages, func(p roster.Period, _ *page) bool { return p > last })
		}
		for d := range sub.Dockets {
			sub.dirty = sub.Dockets[d].endAt(last) || sub.dirty
		}
		for member, before := range sub.Tracks {
			if sub.Tracks[member].endAt(last) {
				sub.unsave(member, before)
				l.reindex(sub, l.plan.Members(s)[member], member)
			}
		}
	}
	(&writer{ledger: l}).finish()
}

// endAt drops the periods after one, and reports whether there were any.
func (t *track) endAt(last roster.Period) (cut bool) {
	i := t.from(last + 1)
	if i == len(*t) {
		return false
	}
	if r := &(*t)[i]; r.First.Period <= last {
		// Where it was in that period is not kept. It can have been anywhere, so its first place does as well.
		r.Last = fix{Period: last, Subregion: r.First.Subregion}
		if r.First.Period == last {
			r.Last = r.First
		}
		i++
	}
	*t = slices.Clone((*t)[:i])
	return true
}
