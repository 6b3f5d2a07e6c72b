package httpapi

import (
	"net/http"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/join"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
)

// checkOwned refuses a query that another process should not have sent here.
func (s *Server) checkOwned(q *query.Query) error { return s.checkShare(q, true) }

// checkShare is checkOwned, and holds the query's dates against the clock only if that can be relied on.
func (s *Server) checkShare(q *query.Query, knowsTime bool) error {
	if len(q.Subregions) == 0 || q.Kind >= roster.Kinds || q.From < 0 || q.From >= q.To || knowsTime && q.DatedWrongly(s.Now(), clock.Tolerance) {
		return problem(http.StatusUnprocessableEntity, "control %d cannot answer for this window and watermark; do the clocks agree?", s.Index)
	}
	return s.owns(q.Subregions...)
}

// answerShare is the question for this shard's parts of an answer.
func answerShare(s *Server, c *call, body []byte) ([]byte, error) {
	var q join.Share
	if err := codec.DecodeOwn(body, &q); err != nil {
		return nil, badRequest(err)
	}
	q.Delay(c.waited)
	if err := s.checkShare(&q.Query, c.clockTrouble == nil); err != nil {
		return nil, err
	}
	if _, err := s.expect(c, &q.Query); err != nil {
		return nil, err
	}
	if c.clockTrouble == nil {
		q.Settle(func(q *query.Query) roster.Time { return s.Node.WatermarkFor(s.Now(), q) })
	}
	rows := excerptLists.Get().(*excerpt.List)
	defer recycleList(rows)
	limit := min(q.MaxEntries, maxEntries)
	if q.CountGaps || q.Sheets { // the reply will not list most gaps
		limit = maxEntries
	}
	a, err := s.gather(c, q.Query, rows, limit)
	if err != nil {
		return nil, err
	}
	defer recycle(a)
	if c.clockTrouble != nil && slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return p.Label != api.Unavailable }) {
		return nil, c.clockTrouble // it has been put right since, but nothing has checked the query's dates
	}
	c.verdict = new(s.judge.Of(s.Now(), a))
	query.Abridge(s.Plan, &q.Query, a)
	if join.Entries(a, rows) > q.MaxEntries {
		return nil, tooMany(q.MaxEntries)
	}
	return join.AppendPacked(nil, a, rows), nil
}

// answer answers a query about any subregions. It returns holding a core.
func (s *Server) answer(c *call, q query.Query) (*api.Answer, error) {
	return s.answerSharing(c, q, nil, s.maxEntries)
}

// answerSharing is answer for a caller that can take the last rows, and perhaps some of the gaps, in shared.
func (s *Server) answerSharing(c *call, q query.Query, shared *excerpt.List, limit int) (*api.Answer, error) {
	cost, err := s.expect(c, &q)
	if err != nil {
		return nil, err
	}
	if s.ownsAll(q.Subregions) {
		s.dateOwn(&q)
		return s.gather(c, q, shared, limit)
	}
	a := emptyAnswer(&q)
	if err := s.joiner(c, s.costOfSlowest(&q, cost)).Answer(q, join.Limits{Answer: limit, Replies: s.maxEntries}, a, shared); err != nil {
		return nil, err
	}
	return a, nil
}

// await returns once the query's storage nodes have replied or missed their
// deadlines, and the request has a core.
func (s *Server) await(c *call, q query.Query) (*control.PendingQuery, error) {
	turn, now := c.permit.Later(), s.Now()
	ready := func() {
		s.Released(1)
		turn.Ready()
	}
	var pending *control.PendingQuery
	switch outnumbered := s.awaiting.enter(c.client); {
	case s.shedder.GathersCrowd():
		pending = s.Node.BeginInCrowd(now, q, c.client.Duty, ready)
	case outnumbered:
		pending = s.Node.BeginHurried(now, q, ready)
	default:
		pending = s.Node.Begin(now, q, ready)
	}
	defer s.awaiting.leave(c.client)
	defer s.Released(-1)
	if !pending.Queued() {
		s.Wake()
	}
	if err := turn.Wait(c.Context()); err != nil {
		return nil, err
	}
	if c.client.Duty {
		s.shedder.NoteDuty(turn.Waited())
	}
	if pending.Hurried() {
		s.shedder.NoteStorage(s.Now().Sub(now) - turn.Waited() - 2*s.Node.RoundTrip())
	}
	return pending, nil
}

// gather returns this shard's parts. Unless it fails, it returns holding a core.
func (s *Server) gather(c *call, q query.Query, shared *excerpt.List, limit int) (*api.Answer, error) {
	pending, err := s.await(c, q)
	if err != nil {
		return nil, err
	}
	if pending = pending.Together(); s.costOf(&q) >= longCost {
		return s.gatherLong(c, pending, q, limit)
	}
	// Take the answer's memory only now. Otherwise every waiting query would hold some.
	a := emptyAnswer(&q)
	var held int64
	check := func() error {
		if bytes := footprint(a) + shared.Bytes(); bytes != held {
			if err := hold(c, bytes); err != nil {
				return err
			}
			held = bytes
		}
		if join.Entries(a, shared) > limit || q.Sheets && a.Unlisted.InSheets() > limit { // a stream's first answer lists those too
			return tooMany(limit)
		}
		if !c.permit.TurnOver() {
			return nil
		}
		return c.permit.Yield(c.Context())
	}
	for i := 0; i < len(q.Subregions); {
		var err error
		if i, err = pending.AppendParts(i, a, shared, check); err != nil {
			return nil, err
		}
		makeRoomForRows(a, len(q.Subregions)-i, limit)
	}
	return a, check()
}

// makeRoomForRows grows an answer that has so many parts to come, if the next may not fit. It goes by those so far,
// up to thrice their rows. append would add a quarter at a time, which was two fifths of a wide answer's work.
func makeRoomForRows(a *api.Answer, parts, limit int) {
	rows := len(a.Readings)
	each := (rows + rows/16) / max(1, len(a.Subregions))
	if parts > 0 && rows+each > cap(a.Readings) {
		a.Readings = append(make([]api.Reading, 0, max(rows, min(rows+parts*each, 3*rows, limit+each))), a.Readings...)
	}
}

var answers = sync.Pool{New: func() any { return new(api.Answer) }}

func emptyAnswer(q *query.Query) *api.Answer { return q.EmptyAnswerIn(answers.Get().(*api.Answer)) }

// recycle keeps an answer's memory for the next, unless it is unusually large.
func recycle(a *api.Answer) {
	if a.Gaps = excerpt.FreeGaps(a.Gaps); footprint(a) <= 1<<20 {
		answers.Put(a)
	}
}
