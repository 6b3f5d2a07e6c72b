package query

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// News is a reading, or a digest of one, that the ledger has just come to know.
type News struct {
	Subregion int
	Kind      roster.Kind
	Taken     roster.Time
	// Band holds its value.
	Band roster.Range
}

// Unread is where the ledger has news for one query. However much comes before
// it is read, it takes no more room. The zero Unread has none.
type Unread struct {
	subregions  []int
	first, last roster.Time
}

// Note reports whether the news may concern the query, and if so remembers where it is.
func (u *Unread) Note(q *Query, n News) bool {
	if n.Kind != q.Kind || !n.Band.Overlaps(q.Values) {
		return false
	}
	if _, asked := slices.BinarySearch(q.Subregions, n.Subregion); !asked {
		return false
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

// Take forgets the news, and returns the query narrowed down to where it was.
// The window keeps its length and ends now.
func (u *Unread) Take(q Query, now roster.Time) Query {
	q.Subregions, q.From, q.To = u.subregions, max(u.first-1, now.Add(-q.To.Sub(q.From))), min(u.last, now)
	*u = Unread{}
	return q
}
