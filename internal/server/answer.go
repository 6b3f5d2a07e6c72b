package server

import (
	"net/http"
	"sync"
	"time"
	"unsafe"

	"example.com/levee/api"
	"example.com/levee/internal/control"
	"example.com/levee/internal/network"
)

// The limits on one query. A slot is one reading that a sensor owes, so the
// first two are known before any work is done.
const (
	maxSlots          = 20_000_000
	maxSubregionSlots = 1_000_000
	// maxEntries bounds readings and gaps together. It fits a spreadsheet.
	maxEntries = 1_000_000
)

// periods returns how many periods of the window can hold readings.
func (s *Server) periods(q *control.Query) int {
	now := s.Now()
	window := min(q.To, now).Sub(max(q.From, s.Plan.Start, now.Add(-s.Plan.Retention)))
	return max(0, int((window+s.Plan.Period-1)/s.Plan.Period))
}

// slots estimates the query's slots in all, and in its largest subregion.
func (s *Server) slots(q *control.Query) (all, most int) {
	periods := s.periods(q)
	for _, n := range q.Subregions {
		slots := periods * s.Plan.Sensors[n] / network.Kinds
		all, most = all+slots, max(most, slots)
	}
	return all, most
}

func (s *Server) checkSize(q *control.Query) error {
	switch all, most := s.slots(q); {
	case all > maxSlots:
		return problem(http.StatusBadRequest, "the query covers about %d readings, and the limit is %d: ask for a shorter window or fewer subregions", all, maxSlots)
	case most > maxSubregionSlots:
		return problem(http.StatusBadRequest, "the query covers about %d readings in one subregion, and the limit is %d: ask for a shorter window", most, maxSubregionSlots)
	}
	return nil
}

// shardQuery is a query about one shard's subregions. It carries the window
// and watermark of the process that took the request, so all parts agree.
type shardQuery struct {
	control.Query
	MaxEntries int
}

// checkShare refuses a query that another process should not have sent here.
func (s *Server) checkShare(q *control.Query) error {
	if len(q.Subregions) == 0 || q.Kind >= network.Kinds || q.From < 0 || q.From >= q.To || q.Watermark > s.Now() {
		return problem(http.StatusUnprocessableEntity, "control %d cannot answer for this window and watermark; do the clocks agree?", s.Index)
	}
	if err := s.owns(q.Subregions...); err != nil {
		return err
	}
	return s.checkSize(q)
}

var shardAnswer = shardCall[shardQuery, *api.Answer]{"answer", func(s *Server, c *call, q shardQuery) (*api.Answer, error) {
	if err := s.checkShare(&q.Query); err != nil {
		return nil, err
	}
	defer c.pass.Rest()
	a := emptyAnswer(&q.Query)
	err := s.gather(c, q.Query, min(q.MaxEntries, maxEntries), a)
	s.markDegraded(c, a)
	return a, err
}}

// answer answers a query about any subregions. It returns holding a core.
func (s *Server) answer(c *call, q control.Query) (*api.Answer, error) {
	if err := s.checkSize(&q); err != nil {
		return nil, err
	}
	q.Watermark = s.watermarkFor(c, &q)
	a := emptyAnswer(&q)
	if s.ownsAll(q.Subregions) {
		return a, s.gather(c, q, maxEntries, a)
	}
	slots, _ := s.slots(&q)
	shares := shardAnswer.across(s, c, q.Subregions, s.shardPatience()+time.Duration(slots)*time.Microsecond, func(subregions []int) shardQuery {
		// Replies are in memory before they can be counted, so each has a bound of its own.
		part := shardQuery{q, min(maxEntries, 4*maxEntries*len(subregions)/len(q.Subregions))}
		part.Subregions = subregions
		return part
	})
	if err := c.pass.Work(c.Context()); err != nil {
		return nil, err
	}
	for _, sh := range shares {
		if err := s.merge(a, sh); err != nil {
			return nil, err
		}
		if err := hold(c, a, maxEntries); err != nil {
			return nil, err
		}
	}
	return a, nil
}

// merge appends a shard's parts. A shard that is out of reach costs only its
// own subregions; one that refuses the query refuses it for all.
func (s *Server) merge(a *api.Answer, sh share[*api.Answer]) error {
	switch p := asProblem(sh.err); {
	case sh.err == nil && sh.out != nil:
		sh.Merge(a, sh.out, "")
		recycle(sh.out)
	case sh.err != nil && sh.Shard == s.shard:
		return sh.err
	case p == nil:
		sh.Merge(a, nil, "")
	case p.Status == http.StatusBadRequest || p.Status == http.StatusTooManyRequests:
		return p
	default:
		sh.Merge(a, nil, p.Detail)
	}
	return nil
}

// await returns once the query's storage nodes have replied or missed their
// deadlines, and the request has a core.
func (s *Server) await(c *call, q control.Query) (*control.Ticket, error) {
	ctx, ready := c.Context(), make(chan struct{})
	ticket := s.Node.Begin(s.Now(), q, func() { close(ready) })
	s.Wake()
	select {
	case <-ready:
		return ticket, c.pass.Work(ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// gather appends this shard's parts. It returns holding a core.
func (s *Server) gather(c *call, q control.Query, limit int, a *api.Answer) error {
	ticket, err := s.await(c, q)
	if err != nil {
		return err
	}
	for i := range q.Subregions {
		ticket.AppendPart(i, a)
		if err := hold(c, a, limit); err != nil {
			return err
		}
		if err := c.pass.Yield(c.Context()); err != nil {
			return err
		}
	}
	return nil
}

// smallAnswer is the bytes that an answer may keep on the strength of its place alone.
const smallAnswer = 64 << 10

// hold checks a growing answer against the limit and the client's share of memory.
func hold(c *call, a *api.Answer, limit int) error {
	if len(a.Readings)+len(a.Gaps) > limit {
		return problem(http.StatusBadRequest, "the answer would have more than %d readings and gaps: ask for a narrower range of values, a shorter window or fewer subregions", limit)
	}
	if bytes := footprint(len(a.Readings), len(a.Gaps)); bytes > smallAnswer {
		return c.pass.Hold(bytes)
	}
	return nil
}

func footprint(readings, gaps int) int64 {
	return int64(readings)*int64(unsafe.Sizeof(api.Reading{})) + int64(gaps)*int64(unsafe.Sizeof(api.Gap{}))
}

var answers = sync.Pool{New: func() any { return new(api.Answer) }}

func emptyAnswer(q *control.Query) *api.Answer { return q.EmptyAnswerIn(answers.Get().(*api.Answer)) }

// recycle keeps an answer's memory for the next, unless it is unusually large.
func recycle(a *api.Answer) {
	if footprint(cap(a.Readings), cap(a.Gaps)) <= 1<<20 {
		answers.Put(a)
	}
}
