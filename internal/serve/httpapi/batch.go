package httpapi

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway/convoy"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/serve/admit"
	"example.com/levee/internal/serve/export"
)

// Queries about the same subregions that wait together go to their shards as one batch, which is sent after the last
// of them arrived. They would all wait for the same storage nodes, so none is held up by another's. See journal/cheap-shards.md.

const (
	// A batch waits for the one before it for up to waitPerShard for each of its shards, since that is what it saves, and never over longestWait.
	waitPerShard, longestWait = 2 * time.Millisecond, 50 * time.Millisecond
	// A shard answers up to mostBatched queries one after another, each of which is expected to cost it no more than mostBatchedCost.
	mostBatched     = 32
	mostBatchedCost = 4 * time.Millisecond
	// A query may take mostBatchedBytes to name its sensors, at about rangeBytes for each range of them, and the rows that its stream holds.
	mostBatchedBytes, rangeBytes = 8 << 10, 16
	// Queries are taken for one only if their clocks were read within sameMoment, so a wrong clock dates no other's query.
	sameMoment = 250 * time.Millisecond
	// aloneFor is how long a query that a shard has sent back goes alone, so that a stream does not ask twice each time.
	aloneFor = 10 * time.Second
)

// lane says which queries may share a batch.
type lane struct {
	subregions  string
	duty, round bool
	// only, if set, is the shape of all its queries.
	only string
	// client is empty until a batch leaves, and is then whose share its requests count against.
	client string
}

// severalClients stands for those of a batch, so that none is refused on another's account.
const severalClients = "several clients"

// rider is a query that waits for its batch.
type rider struct {
	batched
	// shape is the same for queries that differ only by when they arrived.
	shape string
}

// outcome is a query with the window and watermark that it was sent with, and its shards' packed answers. Riders share it, so it never changes.
type outcome struct {
	query  query.Query
	shares []splitCall[[]byte]
	// degraded has the shards that have marked their replies so.
	degraded []int
}

type batches struct {
	lanes convoy.Lanes[lane, rider, *outcome]
	// Tests raise this constant.
	waitPerShard, longestWait time.Duration

	mu sync.Mutex
	// alone has the time until which each of some shapes goes alone.
	alone map[string]time.Time
}

func (b *batches) goesAlone(shape string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Now().Before(b.alone[shape])
}

func (b *batches) sendAlone(shape string) {
	const mostShapes = 256
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if maps.DeleteFunc(b.alone, func(_ string, until time.Time) bool { return until.Before(now) }); len(b.alone) < mostShapes {
		b.alone[shape] = now.Add(aloneFor)
	}
}

func newRider(b batched) rider {
	shape := b.shardQuery
	shape.Subregions, shape.Bordering, shape.Watermark, shape.Sent = nil, []int{len(b.Bordering)}, 0, 0
	if shape.Sliding {
		shape.EndAt(shape.To - shape.From)
	}
	text, _ := json.Marshal(&shape) // it goes to the shards in that form
	return rider{b, string(text)}
}

// mayBatch reports whether a query of some cost is quick work for each of its shards, and is short to send.
func (s *Server) mayBatch(q *query.Query, cost time.Duration) bool {
	return len(q.Held)+rangeBytes*len(q.Filter.Sensors) <= mostBatchedBytes && cost*time.Duration(min(s.Plan.ShardSize, len(q.Subregions))) <= mostBatchedCost*time.Duration(len(q.Subregions))
}

// mostWait returns how long work for some subregions' shards may wait for company.
func (s *Server) mostWait(subregions []int) time.Duration {
	return min(s.batches.longestWait, s.batches.waitPerShard*time.Duration(len(query.Split(s.Plan, subregions))))
}

// answerBatched dates a query and answers it. A sliding one may get the window of a like query that arrived after it. It returns holding a core.
func (s *Server) answerBatched(c *call, q *query.Query, limit int) (*api.Answer, error) {
	c.permit.Rest()
	o, err := s.ride(c, newRider(batched{shardQuery: shardQuery{*q, limit}, Client: shortName(c.client)}))
	if err == nil {
		err = c.permit.Work(c.Context())
	}
	if err != nil {
		return nil, err
	}
	*q = o.query
	rows := 0
	for _, sh := range o.shares {
		rows += export.PackedRows(sh.out)
	}
	if rows > limit {
		return nil, tooMany(limit)
	}
	return s.mergeAll(c, q, rows, limit, func(yield func(splitCall[parts]) bool) {
		for _, shared := range o.shares {
			sh := splitCall[parts]{shared.ShardSplit, parts{packed: shared.out}, shared.err}
			if sh.err == nil {
				sh.err = sh.out.charge(c)
			}
			if !yield(sh) {
				return
			}
		}
	})
}

func (s *Server) ride(c *call, r rider) (*outcome, error) {
	way := lane{subregions: api.Subregions(r.Subregions).String(), duty: c.client.Duty, round: c.client.Round}
	if s.batches.goesAlone(r.shape) {
		way.only = r.shape
	}
	for ; ; way.only = r.shape {
		outcomes, err := s.batches.lanes.Join(c.Context(), way, s.mostWait(r.Subregions), r)
		if err != nil {
			return nil, err
		}
		sentBack := func(sh splitCall[[]byte]) bool { return sh.err == nil && len(sh.out) == 0 }
		if way.only != "" || !slices.ContainsFunc(outcomes[0].shares, sentBack) {
			return outcomes[0], nil
		}
		s.batches.sendAlone(r.shape)
	}
}

// runBatch sends one query for all the riders that are alike: the one that was resolved last.
func (s *Server) runBatch(ctx context.Context, way lane, riders []rider) []*outcome {
	var distinct []batched
	places, latest := make([]int, len(riders)), map[string]int{}
	way.client = riders[0].Client
	for i, r := range riders {
		if r.Client != way.client {
			way.client = severalClients
		}
		at, found := latest[r.shape]
		switch {
		case !found || r.Watermark.Sub(distinct[at].Watermark).Abs() > sameMoment || r.To.Sub(distinct[at].To).Abs() > sameMoment:
			at, distinct = len(distinct), append(distinct, r.batched)
		case r.To > distinct[at].To || r.To == distinct[at].To && r.Watermark > distinct[at].Watermark:
			distinct[at] = r.batched
		}
		places[i], latest[r.shape] = at, at
	}
	for i, r := range riders {
		if q := &distinct[places[i]]; q.Client != r.Client {
			q.Client = severalClients
		}
	}
	found, most := make([]outcome, len(distinct)), mostBatched
	if way.only != "" {
		most = 1
	}
	var asking sync.WaitGroup
	for first := 0; first < len(distinct); first += most {
		asking.Go(func() {
			copy(found[first:], s.askShards(ctx, way, distinct[first:min(first+most, len(distinct))]))
		})
	}
	asking.Wait()
	outcomes := make([]*outcome, len(riders))
	for i, at := range places {
		outcomes[i] = &found[at]
	}
	return outcomes
}

// askShards dates some queries, and has each of their shards answer them.
func (s *Server) askShards(ctx context.Context, way lane, queries []batched) []outcome {
	c, subregions := errand(ctx, admit.Client{Name: way.client, Duty: way.duty, Round: way.round}), queries[0].Subregions
	queries = slices.Clone(queries)
	batchFor := func(own []int) batch {
		b := batch{Subregions: api.Subregions(own).String(), Queries: slices.Clone(queries)}
		for i, q := range queries {
			b.Queries[i].shardQuery = s.shareOf(q.Query, own, q.MaxEntries)
			b.Queries[i].Subregions = nil
		}
		return b
	}
	patience := s.peers.patience
	for i := range queries {
		patience = max(patience, s.peers.patience+slowestSplit*min(mostBatchedCost, s.costOf(&queries[i].Query)))
	}
	var replies []splitCall[packedAnswers]
	var degraded []int
	if own, other, found := s.pairOf(subregions); found {
		replies, degraded = s.askPair(c, own, other, queries, patience, batchFor)
	} else {
		s.dateBatch(queries, shardWatermarks.across(s, c, subregions, watermarkPatience, batchFor))
		replies, degraded = shardAnswers.acrossNoting(s, c, subregions, patience, batchFor)
	}
	var marked []int
	for _, sh := range replies {
		if slices.Contains(degraded, sh.Subregions[0]) || sh.Shard == s.shard && c.header().Get(api.DegradedHeader) != "" {
			marked = append(marked, sh.Shard)
		}
	}
	outcomes := make([]outcome, len(queries))
	for i, q := range queries {
		outcomes[i] = outcome{q.Query, make([]splitCall[[]byte], len(replies)), marked}
		for j, sh := range replies {
			share := &outcomes[i].shares[j]
			if share.ShardSplit, share.err = sh.ShardSplit, sh.err; sh.err == nil && len(sh.out.Packed) == len(queries) {
				share.out = sh.out.Packed[i]
			}
		}
	}
	return outcomes
}

// headerKeeper discards all of a response but its header.
type headerKeeper struct {
	discardWriter
	header http.Header
}

func (k headerKeeper) Header() http.Header { return k.header }

// errand returns a call for work that is done on behalf of some that have been admitted. It has no permit.
func errand(ctx context.Context, who admit.Client) *call {
	return &call{ResponseWriter: headerKeeper{header: http.Header{}}, Request: new(http.Request).WithContext(ctx), client: who, admitted: true}
}
