package query

import (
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
func (l *Late) keep(q *Query, n News) {
	taken := n.Taken.Stamp()
	switch {
	case !q.Filter.Wants(n.Sensor):
	case n.Delivered && (!q.Values.Contains(n.Value) || q.Filter.KM != nil && !q.Filter.KM.Contains(n.KM)):
	case l.Len() >= mostLate || n.Sealed:
		l.Missed = l.Missed.Join(&api.Missed{Subregions: []int{n.Subregion}, From: taken - 1, To: taken})
	case n.Delivered:
		l.Readings = append(l.Readings, api.Reading{Sensor: int(n.Sensor), Subregion: n.Subregion, Time: taken, Value: n.Value.Float(), KM: n.KM})
	default:
		l.Pending = append(l.Pending, api.Pending{Sensor: int(n.Sensor), Subregion: n.Subregion, Time: taken, Band: Edges(n.Band)})
	}
}

// HearLate returns the change that passes late news on, or nil. What was missed goes with the next label.
func (f *Feed) HearLate(l Late) *api.Change {
	if f.confirmed == 0 { // it has no reader yet
		return nil
	}
	f.missed = f.missed.Join(l.Missed)
	if l.Len() == 0 {
		return nil
	}
	return &api.Change{Late: &l.Entries}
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
