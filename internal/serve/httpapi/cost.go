package httpapi

import (
	"reflect"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/export"
)

const (
	// maxEntries bounds the gaps and readings that an answer keeps in memory.
	maxEntries = 1_000_000
	// maxFootprint has room for that many. It bounds what an answer keeps without listing it, such as the gaps that two shards may both count.
	maxFootprint = 256 << 20
	// From longCost on, a query is long work, which gets several cores and gives way to live queries. That is a day of three subregions.
	longCost = 12 * time.Millisecond
)

// These estimate the CPU time of a query. They are used only to order the waiting queries. A client is
// charged for the time that its query really takes.
const (
	queryCost = 30 * time.Microsecond
	// The rest are for each subregion.
	partCost       = 2 * time.Microsecond
	recentHourCost = 15 * time.Microsecond
	oldHourCost    = 200 * time.Microsecond
	latestCost     = 15 * time.Microsecond
)

// window returns how much of the query's window can hold readings, and how much of that is no longer in memory.
func (s *Server) window(q *query.Query) (all, old time.Duration) {
	now := s.Now()
	from, to := max(q.From, s.Plan.Start, now.Add(-s.Plan.InForce().Retention)), min(q.To, now)
	return max(0, to.Sub(from)), max(0, min(to, now.Add(-ledger.Recent)).Sub(from))
}

// costOf estimates a query's work.
func (s *Server) costOf(q *query.Query) time.Duration {
	all, old := s.window(q)
	each := partCost + time.Duration((all-old).Hours()*float64(recentHourCost)+old.Hours()*float64(oldHourCost))
	if q.Latest != nil {
		each += latestCost
	}
	return queryCost + each*time.Duration(len(q.Subregions))
}

// expect refuses a query for which the server has no time, before any work is done.
func (s *Server) expect(c *call, q *query.Query) (time.Duration, error) {
	cost := s.costOf(q)
	return cost, s.admit(c, cost)
}

func tooMany(limit int) error { return join.TooMany(limit) }

// hold counts an answer's bytes, and a piece of its text, against the client's share of memory.
func hold(c *call, bytes int64) error {
	if bytes > maxFootprint {
		return tooMany(maxEntries)
	}
	return c.permit.HoldAnswer(bytes + 2*export.Piece)
}

// footprint returns the memory that an answer keeps, used or not.
func footprint(a *api.Answer) int64 {
	const pointees = 48 // a band and a position
	return room(a.Readings) + room(a.Subregions) + room(a.Gaps) + room(a.Pending) + room(a.Counted) + int64(len(a.Gaps)+len(a.Pending))*pointees
}

func room[T any](s []T) int64 { return int64(cap(s)) * int64(reflect.TypeFor[T]().Size()) }
