package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// The ledger lists the periods whose readings the danger rules have yet to see. The lists
// are saved in the same write as the pages, so no crash lets a reading go unjudged.
// These methods may be called only where the ledger may be changed.

// Docket is one of those lists.
type Docket int

// Arrived has the periods that have gained a reading or a band, here or next door. The others are for the caller's own use.
const (
	Arrived Docket = iota
	Postponed
	Partial
	dockets
)

// arrived lists a new reading's period. The subregions beside its own judge the borders with it.
func (l *Ledger) arrived(in int, period roster.Period) {
	for s := max(in-1, l.owned.First); s <= min(in+1, l.owned.Last); s++ {
		l.List(Arrived, s, period, period)
	}
}

// List puts periods of an owned subregion on a docket.
func (l *Ledger) List(d Docket, s int, first, last roster.Period) {
	sub := l.subregion(s)
	for p := first; p <= last; p++ {
		sub.Dockets[d].hear(fix{Period: p})
	}
	sub.dirty = true
}

// Listed returns the first and last period on a docket, among those from one to another.
func (l *Ledger) Listed(d Docket, s int, from, to roster.Period) (first, last roster.Period, found bool) {
	t := l.subregion(s).Dockets[d]
	if from > to || !t.heardIn(run{from, to}) {
		return 0, 0, false
	}
	end := t.from(to)
	if end == len(t) || t[end].First.Period > to {
		end--
	}
	return max(from, t[t.from(from)].First.Period), min(to, t[end].Last.Period), true
}

// Strike takes periods off a docket.
func (l *Ledger) Strike(d Docket, s int, first, last roster.Period) {
	sub := l.subregion(s)
	for p := first; p <= last; p++ {
		sub.Dockets[d].forget(p)
	}
	sub.dirty = true
}

// ReportedIn returns the time of the newest slot that over a third of an owned subregion's own
// sensors in service have reported, or 0. It is in the past whatever any clock says, unless so many are captured.
func (l *Ledger) ReportedIn(home int) roster.Time {
	third, _ := l.NewestSlotsIn(home)
	return third
}

// NewestSlotsIn returns ReportedIn, and the time of the newest slot that any of its own has reported, but for the revoked.
func (l *Ledger) NewestSlotsIn(home int) (third, latest roster.Time) {
	var newest []roster.Time
	sub := l.subregion(home)
	for _, watches := range sub.index {
		for _, w := range watches {
			if l.Revoked(w.id) {
				continue
			}
			reported := l.lastReported(w.id, sub.Tracks[w.member])
			if latest = max(latest, reported); w.nextDue != roster.Never {
				newest = append(newest, reported)
			}
		}
	}
	if len(newest) == 0 {
		return 0, latest
	}
	slices.Sort(newest)
	return newest[len(newest)-1-len(newest)/3], latest
}
