package httpapi

import (
	"cmp"
	"sync/atomic"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/platform/piecewise"
	"example.com/levee/internal/shard/control"
)

// gatherLong is gather for a query that is long work. It returns holding a core.
func (s *Server) gatherLong(c *call, pending *control.PendingQuery, q query.Query, limit int) (*api.Answer, error) {
	a := emptyAnswer(&q)
	var entries atomic.Int64
	part := func(i int, pause func() error) (*api.Answer, error) {
		part, counted := q.EmptyAnswer(), 0
		check := func() error {
			more := len(part.Readings) + len(part.Gaps) - counted
			if counted += more; entries.Add(int64(more)) > int64(limit) {
				return tooMany(limit)
			}
			return pause()
		}
		if err := pending.AppendPart(i, part, nil, check); err != nil {
			return nil, err
		}
		return part, check()
	}
	var parts []*api.Answer
	var rows, gaps int
	var held int64
	err := eachPart(s, c, len(q.Subregions), s.costOf(&q), part, func(part *api.Answer) error {
		parts, rows, gaps, held = append(parts, part), rows+len(part.Readings), gaps+len(part.Gaps), held+footprint(part)
		return hold(c, held)
	})
	if err != nil {
		return nil, err
	}
	a.Readings, a.Gaps = piecewise.Grow(a.Readings, rows), piecewise.Grow(a.Gaps, gaps)
	for _, part := range parts {
		query.Append(a, part)
	}
	return a, cmp.Or(hold(c, footprint(a)), c.permit.Work(c.Context()))
}
