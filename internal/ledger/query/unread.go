package query

import (
	"slices"

	"example.com/levee/api"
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

// mostKept bounds the readings, and the digests, that wait for one feed as they came. Any more are read from the ledger.
const mostKept = 1024

// Unread is the ledger's news for one query. However much comes before
// it is read, the room that it takes is bounded. The zero Unread has none.
type Unread struct {
	readings []api.Reading
	// overdue are digests that are too old to be pending. A round will list them as gaps, so the feed needs them only if its window passes them first.
	// A link that returns brings thousands, over all the time that it was out, and to read that again for each feed held the ledger's lock for half of the time.
	overdue []News
	// The rest of the news is in these subregions, from first to last. Only the ledger can say whether a digest is pending, and where.
	subregions  []int
	first, last roster.Time
	late        Late
}

// Note reports whether the news may concern the query, and if so remembers it.
func (u *Unread) Note(q *Query, now roster.Time, n News) bool {
	if n.Kind != q.Kind || !n.Band.Overlaps(q.Values) || !q.mayWant(&n) {
		return false
	}
	if _, asked := slices.BinarySearch(q.Subregions, n.Subregion); !asked {
		return false
	}
	switch {
	case now.Sub(n.Taken) >= q.To.Sub(q.From):
		u.late.keep(n)
	case n.Delivered && n.Taken <= now && len(u.readings) < mostKept:
		u.readings = append(u.readings, n.reading())
	case !n.Delivered && now.Sub(n.Taken) > 2*q.To.Sub(q.Watermark) && len(u.overdue) < mostKept:
		u.overdue = append(u.overdue, n)
	default:
		u.notePlace(&n)
	}
	return true
}

// mayWant reports whether the news passes the query's filters and, if that is known, has a value in range.
func (q *Query) mayWant(n *News) bool {
	return q.Filter.Wants(n.Sensor) && (!n.Delivered || q.Values.Contains(n.Value) && (q.Filter.KM == nil || q.Filter.KM.Contains(n.KM)))
}

func (n *News) reading() api.Reading {
	return api.Reading{Sensor: int(n.Sensor), Subregion: n.Subregion, Time: n.Taken.Stamp(), Value: n.Value.Float(), KM: n.KM}
}

// pending returns a digest with no place.
func (n *News) pending() api.Pending {
	return api.Pending{Sensor: int(n.Sensor), Subregion: n.Subregion, Time: n.Taken.Stamp(), Band: Edges(n.Band)}
}

func (u *Unread) notePlace(n *News) {
	if len(u.subregions) == 0 {
		u.first, u.last = n.Taken, n.Taken
	}
	u.first, u.last = min(u.first, n.Taken), max(u.last, n.Taken)
	if i, known := slices.BinarySearch(u.subregions, n.Subregion); !known {
		u.subregions = slices.Insert(u.subregions, i, n.Subregion)
	}
}

// Read returns the news within the query's window, and that which came too late for it. It calls known, which
// must be the control node's Known, only if it has not kept all the news as it came.
func (u *Unread) Read(q Query, now roster.Time, known func(Query) api.Entries) (news api.Entries, _ Late) {
	if len(u.subregions) > 0 {
		q.Subregions, q.Bordering, q.From, q.To = u.subregions, nil, u.first-1, min(u.last, now)
		news = known(q)
	}
	news.Readings = append(u.readings, news.Readings...)
	for i := range u.overdue {
		news.Pending = append(news.Pending, u.overdue[i].pending())
	}
	(&api.Answer{Pending: news.Pending, Readings: news.Readings}).Sort()
	news.Readings = slices.Compact(news.Readings)
	news.Pending = slices.CompactFunc(news.Pending, func(a, b api.Pending) bool {
		return a.Sensor == b.Sensor && a.Subregion == b.Subregion && a.Time == b.Time && sameBand(&a.Band, &b.Band)
	})
	return news, u.late
}
