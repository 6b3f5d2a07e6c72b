package query

import (
	"math"
	"reflect"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// mostLate bounds the entries that wait for one feed. It is several batches' worth.
const mostLate = 1024

// Late is the news for one standing query that its window has passed already. No answer will have it.
type Late struct {
	api.Entries
	// Missed covers what there was no room for, and what came sealed.
	Missed *api.Missed
}

// keep takes news that concerns the query.
func (l *Late) keep(n News) {
	taken := n.Taken.Stamp()
	switch {
	case l.Len() >= mostLate || n.Sealed:
		l.Missed = l.Missed.Join(&api.Missed{Subregions: []int{n.Subregion}, From: taken - 1, To: taken})
	case n.Delivered:
		l.Readings = append(l.Readings, n.reading())
	default:
		l.Pending = append(l.Pending, n.pending())
	}
}

// HearLate returns the change that passes late news on, or nil. What was missed goes with the next label.
func (f *Feed) HearLate(l Late) *api.Change {
	// A reader who joins meanwhile may be given a window that has yet to pass it.
	if e := between(l.Entries, f.standing.From, math.MaxInt64); e.Len() > 0 || l.Missed != nil {
		f.recent = append(f.recent, news{Entries: e, after: f.begun, missed: l.Missed, late: true})
	}
	if f.confirmed == 0 { // it has no reader yet
		return nil
	}
	f.missed = f.missed.Join(l.Missed)
	if l.Len() == 0 {
		return nil
	}
	return &api.Change{Late: &l.Entries}
}

// passedUnsent returns the news that the window passes as its start moves to from, and that some reader
// may lack, or nil. Only an answer could have shown it in the window, and none came in time.
func (f *Feed) passedUnsent(from api.Time) *api.Entries {
	var passed api.Entries
	for _, n := range f.recent {
		if !n.late || n.joined {
			e := between(n.Entries, f.standing.From, from)
			passed.Readings, passed.Pending = append(passed.Readings, e.Readings...), append(passed.Pending, e.Pending...)
		}
	}
	unsent := f.standing.changeFor(passed, math.MinInt64, math.MinInt64).Entries
	unsent.Readings = slices.Compact(unsent.Readings)
	// The entries are in order of subregion.
	subregion, gaps := -1, []api.Gap(nil)
	unsent.Pending = slices.DeleteFunc(unsent.Pending, func(p api.Pending) bool {
		if p.Subregion != subregion {
			subregion, gaps = p.Subregion, f.standing.gapsIn(p.Subregion)
		}
		return slices.ContainsFunc(gaps, func(g api.Gap) bool {
			return g.Sensor == p.Sensor && g.From == p.Time && g.Band != nil && sameBand(g.Band, &p.Band)
		})
	})
	if unsent.Len() == 0 {
		return nil
	}
	return &unsent
}

func sameBand(a, b *api.Band) bool { return reflect.DeepEqual(a, b) }

// between returns copies of the readings and pending entries that were taken after from, and up to to.
func between(e api.Entries, from, to api.Time) (some api.Entries) {
	for _, r := range e.Readings {
		if from < r.Time && r.Time <= to {
			some.Readings = append(some.Readings, r)
		}
	}
	for _, p := range e.Pending {
		if from < p.Time && p.Time <= to {
			some.Pending = append(some.Pending, p)
		}
	}
	return some
}

// Edges converts a range of values to the API's band, whose open ends are nil.
func Edges(r roster.Range) (band api.Band) {
	if r.Min > roster.MinValue {
		band[0] = new((r.Min - 1).Float())
	}
	if r.Max < roster.MaxValue {
		band[1] = new(r.Max.Float())
	}
	return band
}
