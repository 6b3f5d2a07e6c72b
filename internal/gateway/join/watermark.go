package join

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// A query comes with the earliest watermark that an answer may have, which is lag behind the clock. One about a few shards,
// as a district's is, first asks them how much later it can be. A wider one goes by what their pulses offer for any query, and so
// takes one round. That watermark is a few seconds older. See journal/fan-out.md.

// OfferKind is the question for the latest watermark that a shard allows. Its body is a query.Query and its reply a roster.Time, in CBOR.
const OfferKind = "offer"

const (
	// mostOffering is the most shards whose offers are asked for.
	mostOffering = 3
	// offerPatience is short, since an offer takes no storage node.
	offerPatience = 50 * time.Millisecond
)

// Date gives a query the watermark that all its shards will use. It keeps the one that it has unless each makes an offer in time.
func (j *Joiner) Date(q *query.Query) error {
	shares := query.Split(j.Plan, q.Subregions)
	latest := query.Instant(j.Now().Stamp()) // a shard's clock may be a little ahead
	if len(shares) > mostOffering {
		shards := make([]int, len(shares))
		for i, share := range shares {
			shards[i] = share.Shard
		}
		q.Watermark = max(q.Watermark, min(latest, j.Offer(shards)))
		return nil
	}
	result, err := j.ask(&gateway.Request{Kind: OfferKind, Patience: offerPatience}, shares, func(subregions []int) []byte {
		part := *q
		part.Subregions, part.Bordering, part.Held = subregions, nil, nil
		return codec.Encode(&part)
	})
	if err != nil {
		return err
	}
	for i := range result.Replies {
		latest = min(latest, offerIn(&result.Replies[i]))
	}
	q.Watermark = max(q.Watermark, latest)
	return nil
}

// offerIn returns 0 for a reply that has none.
func offerIn(reply *gateway.Reply) (offer roster.Time) {
	if reply.Outcome == gateway.Answered {
		_ = codec.Decode(reply.Body, &offer)
	}
	return offer
}

// Hasty is query.Hasty, for an answer to a query that came with the earliest watermark.
func (j *Joiner) Hasty(a *api.Answer, earliest roster.Time) bool {
	return query.Instant(a.Watermark) > earliest && query.Hasty(a, max(earliest, view.WatermarkAt(j.Plan, j.Now())))
}

// PartOf returns what one shard is asked of a query, at the moment when it is sent. It carries this process's clock, for the shard to check.
func (j *Joiner) PartOf(q query.Query, subregions []int) query.Query {
	q.Held = q.Held.Within(subregions[0], subregions[len(subregions)-1])
	q.Subregions, q.Sliding = subregions, false
	q.Sent = j.Now()
	q.Unchecked = j.Unchecked(q.Sent)
	return q
}
