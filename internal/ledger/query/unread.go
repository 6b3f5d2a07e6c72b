package query

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// News is a reading, or a digest of one, that the ledger has just come to know.
type News struct {
	Sensor    roster.SensorID
	Subregion int
	Kind      roster.Kind
	Taken     roster.Time
	// Band holds its value.
	Band roster.Range
	// Value and KM are known if the reading is Delivered.
	Delivered bool
	Value     roster.Value
	KM        float64
	// Sealed says that it came in a segment. A process that is refilled gets all history so, and none of that is late.
	Sealed bool
}

// Unread is where the ledger has news for one query. However much comes before
// it is read, the room that it takes is bounded. The zero Unread has none.
type Unread struct {
	subregions  []int
	first, last roster.Time
	late        Late
}

// Note reports whether the news may concern the query, and if so remembers where it is.
func (u *Unread) Note(q *Query, now roster.Time, n News) bool {
	if n.Kind != q.Kind || !n.Band.Overlaps(q.Values) {
		return false
	}
	if _, asked := slices.BinarySearch(q.Subregions, n.Subregion); !asked {
		return false
	}
	if now.Sub(n.Taken) >= q.To.Sub(q.From) {
		u.late.keep(q, n)
		return true
	}
	if len(u.subregions) == 0 {
		u.first, u.last = n.Taken, n.Taken
	}
	u.first, u.last = min(u.first, n.Taken), max(u.last, n.Taken)
	if i, known := slices.BinarySearch(u.subregions, n.Subregion); !known {
		u.subregions = slices.Insert(u.subregions, i, n.Subregion)
	}
	return true
}

// Take forgets the news. It returns the query narrowed down to where the news
// within its window was, and the news that came too late for that.
func (u *Unread) Take(q Query, now roster.Time) (Query, Late) {
	late := u.late
	q.Subregions, q.Bordering, q.From, q.To = u.subregions, nil, u.first-1, min(u.last, now)
	*u = Unread{}
	return q, late
}
