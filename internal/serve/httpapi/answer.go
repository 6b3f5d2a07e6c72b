package httpapi

import (
	"cmp"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/ledger/sheet"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/control"
)

// shardQuery is a query about one shard's subregions. It carries the window
// and watermark of the process that took the request, so all parts agree.
type shardQuery struct {
	query.Query
	MaxEntries int
}

// checkOwned refuses a query that another process should not have sent here.
func (s *Server) checkOwned(q *query.Query) error { return s.checkShare(q, true) }

// checkShare is checkOwned, and holds the query's dates against the clock only if that can be relied on.
func (s *Server) checkShare(q *query.Query, knowsTime bool) error {
	if len(q.Subregions) == 0 || q.Kind >= roster.Kinds || q.From < 0 || q.From >= q.To || knowsTime && q.DatedWrongly(s.Now(), clock.Tolerance) {
		return problem(http.StatusUnprocessableEntity, "control %d cannot answer for this window and watermark; do the clocks agree?", s.Index)
	}
	return s.owns(q.Subregions...)
}

var shardAnswer = shardCall[shardQuery, parts]{"answer", func(s *Server, c *call, q shardQuery) (parts, error) {
	if err := s.checkShare(&q.Query, c.clockTrouble == nil); err != nil {
		return parts{}, err
	}
	if _, err := s.expect(c, &q.Query); err != nil {
		return parts{}, err
	}
	defer c.permit.Rest()
	pending, err := s.await(c, q.Query)
	if err != nil {
		return parts{}, err
	}
	a, err := s.share(c, pending, q)
	return parts{answer: a}, err
}}

// share is gatherParts for another process, and sets the headers by which that chooses between replicas.
func (s *Server) share(c *call, pending *control.PendingQuery, q shardQuery) (*api.Answer, error) {
	a, err := s.gatherParts(c, pending, q.Query, nil, min(q.MaxEntries, maxEntries))
	if err != nil {
		return nil, err
	}
	if c.clockTrouble != nil && slices.ContainsFunc(a.Subregions, func(p api.Part) bool { return p.Label != api.Unavailable }) {
		return nil, c.clockTrouble // it has been put right since, but nothing has checked the query's dates
	}
	c.header().Set(api.LabelHeader, string(a.Label.Worse(api.Label(c.header().Get(api.LabelHeader)))))
	s.markDegraded(c, a)
	a.Sheets = sheet.Abridge(a.Sheets, q.Held)
	return a, nil
}

// slowestSplit is how many times its expected cost another shard may take, as for a flood.
const slowestSplit = 100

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
		s.date(c, &q)
		return s.gather(c, q, shared, limit)
	}
	dated, earliest := false, q.Watermark
	ask := func(again query.Query) (*api.Answer, error) {
		if q.Sparing = again.Sparing; !dated {
			if dated = true; s.mayBatch(&q, cost) && !c.client.Essential { // a batch is refused as a whole
				return s.answerBatched(c, &q, limit)
			}
			s.date(c, &q)
		}
		return s.answerAcross(c, q, cost, limit)
	}
	a, err := query.Settle(s.Plan, q, ask)
	if err != nil || !s.hasty(a, earliest) {
		return a, err
	}
	q.Watermark = earliest
	return query.Settle(s.Plan, q, ask)
}

// answerAcross merges the answers of the query's shards.
func (s *Server) answerAcross(c *call, q query.Query, cost time.Duration, limit int) (*api.Answer, error) {
	shares := shardAnswer.across(s, c, q.Subregions, s.peers.patience+slowestSplit*cost, func(subregions []int) shardQuery {
		return s.shareOf(q, subregions, limit)
	})
	defer func() {
		for _, sh := range shares {
			sh.out.release()
		}
	}()
	if i := slices.IndexFunc(shares, func(sh splitCall[parts]) bool { return refusedHere(sh.err) }); i >= 0 {
		return nil, shares[i].err
	}
	if err := c.permit.Work(c.Context()); err != nil {
		return nil, err
	}
	return s.mergeAll(c, &q, 0, limit, slices.Values(shares))
}

// shareOf is partOf with a size limit of its own, since a reply is read before it can be charged to the client.
// All the shards' limits add up to no more than one answer's.
func (s *Server) shareOf(q query.Query, subregions []int, limit int) shardQuery {
	share := shardQuery{s.partOf(q, subregions), min(limit, s.maxEntries*len(subregions)/len(q.Subregions))}
	first, _ := slices.BinarySearch(q.Bordering, subregions[0])
	end, _ := slices.BinarySearch(q.Bordering, subregions[len(subregions)-1]+1)
	share.Bordering = q.Bordering[first:end]
	return share
}

// mergeAll joins the shards' answers, which have at least so many rows. The caller holds a core.
func (s *Server) mergeAll(c *call, q *query.Query, rows, limit int, shares iter.Seq[splitCall[parts]]) (*api.Answer, error) {
	a := emptyAnswer(q)
	a.Readings = slices.Grow(a.Readings, rows)
	for sh := range shares {
		if err := s.unpackInto(a, c, q, sh, limit); err != nil {
			return nil, err
		}
		if err := cmp.Or(checkEntries(a, limit), hold(c, footprint(a))); err != nil {
			return nil, err
		}
	}
	// A shard that did not answer has not said this, and a stream's labels do not list a part once it is complete.
	for i := range a.Subregions {
		a.Subregions[i].Started = cmp.Or(a.Subregions[i].Started, query.StartedAfter(s.Plan, a.Subregions[i].Subregion, q.From))
	}
	return a, nil
}

// unpackInto adds a shard's parts to an answer, and ends their own charge.
func (s *Server) unpackInto(a *api.Answer, c *call, q *query.Query, sh splitCall[parts], limit int) error {
	defer sh.out.release()
	if p := asProblem(sh.err); p != nil && p.Type == api.TooManyProblem {
		if err := s.askForMore(c, q, &sh, limit-len(a.Readings)-len(a.Gaps)); err != nil {
			return err
		}
	}
	unpacked := splitCall[*api.Answer]{ShardSplit: sh.ShardSplit, err: s.excuseStraggler(sh.Shard, sh.err, q.Subregions)}
	if sh.err == nil {
		unpacked.out, unpacked.err = sh.out.unpack(q)
	}
	return s.merge(a, unpacked)
}

// askForMore asks a shard again that had too much for its share, if the answer has more room than that. A storm's gaps lie in a few
// shards. They are asked one at a time, so that no more than the room is ever unaccounted for. The caller holds a core.
func (s *Server) askForMore(c *call, q *query.Query, sh *splitCall[parts], room int) error {
	share := s.shareOf(*q, sh.Subregions, room)
	if share.MaxEntries == room {
		return nil
	}
	share.MaxEntries = room
	c.permit.Rest()
	*sh = shardAnswer.across(s, c, sh.Subregions, s.peers.patience+slowestSplit*s.costOf(q), func([]int) shardQuery { return share })[0]
	return c.permit.Work(c.Context())
}

// merge appends a shard's parts.
func (s *Server) merge(a *api.Answer, sh splitCall[*api.Answer]) error {
	if sh.err == nil && sh.out != nil {
		sh.Merge(a, sh.out, "")
		recycle(sh.out)
		return nil
	}
	detail, err := s.shardFailure(sh.Shard, sh.err)
	if err == nil {
		sh.Merge(a, nil, detail)
	}
	return err
}

// shardFailure returns what is known of why a shard failed, or an error if that fails
// the request. A shard that is out of reach costs only its own subregions; one
// that refuses the query refuses it for all, so that load changes no label.
func (s *Server) shardFailure(shard int, failure error) (detail string, err error) {
	switch p := asProblem(failure); {
	case shard == s.shard || refusedHere(failure):
		return "", failure
	case overloadIn(failure) != nil:
		return "", overloadIn(failure)
	case p == nil:
		return "", nil
	case p.Status == http.StatusBadRequest:
		return "", p
	default:
		return p.Detail, nil
	}
}

// await returns once the query's storage nodes have replied or missed their
// deadlines, and the request has a core.
func (s *Server) await(c *call, q query.Query) (*control.PendingQuery, error) {
	begin, turn := s.Node.Begin, c.permit.Later()
	if s.awaiting.enter(c.client) {
		begin = s.Node.BeginHurried
	}
	defer s.awaiting.leave(c.client)
	pending := begin(s.Now(), q, func() {
		s.Released(1)
		turn.Ready()
	})
	defer s.Released(-1)
	if !pending.Queued() {
		s.Wake()
	}
	if err := turn.Wait(c.Context()); err != nil {
		return nil, err
	}
	return pending, nil
}

// gather returns this shard's parts. Unless it fails, it returns holding a core.
func (s *Server) gather(c *call, q query.Query, shared *excerpt.List, limit int) (*api.Answer, error) {
	pending, err := s.await(c, q)
	if err != nil {
		return nil, err
	}
	return s.gatherParts(c, pending, q, shared, limit)
}

// gatherParts is gather for a query that is ready, and has a core.
func (s *Server) gatherParts(c *call, pending *control.PendingQuery, q query.Query, shared *excerpt.List, limit int) (*api.Answer, error) {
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
		if len(a.Readings)+len(a.Gaps)+len(shared.Cuts())+asEntries(shared.Len()) > limit {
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
	if footprint(a) <= 1<<20 {
		answers.Put(a)
	}
}
