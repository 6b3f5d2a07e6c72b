package join

import (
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

// mostOffering is the most shards whose offers are asked for.
const mostOffering = 3

// Date gives a query the watermark that all its shards will use. That is at least the one that it has.
func (j *Joiner) Date(q *query.Query) error {
	shares := query.Split(j.Plan, q.Subregions)
	latest := query.Instant(j.Now().Stamp()) // a shard's clock may be a little ahead
	var unasked []int
	if len(shares) > mostOffering {
		for _, share := range shares {
			unasked = append(unasked, share.Shard)
		}
	} else {
		// An offer takes no storage node, so it gets less time than one does.
		result, err := j.ask(&gateway.Request{Kind: OfferKind, Patience: j.Plan.Deadline / 2}, shares, func(subregions []int) []byte {
			part := *q
			part.Subregions, part.Bordering, part.Held, part.HeldGaps = subregions, nil, nil, nil
			return codec.Encode(&part)
		})
		if err != nil {
			return err
		}
		for i := range result.Replies {
			var offer roster.Time
			if reply := &result.Replies[i]; reply.Outcome == gateway.Answered && codec.Decode(reply.Body, &offer) == nil {
				latest = min(latest, offer)
			} else {
				unasked = append(unasked, reply.Shard)
			}
		}
	}
	if len(unasked) > 0 {
		latest = min(latest, j.Offer(unasked))
	}
	q.Watermark = max(q.Watermark, latest)
	return nil
}

// Hasty is query.Hasty, for an answer to a query that came with the earliest watermark.
func (j *Joiner) Hasty(a *api.Answer, earliest roster.Time) bool {
	return query.Instant(a.Watermark) > earliest && query.Hasty(a, max(earliest, view.WatermarkAt(j.Plan, j.Now())))
}

// PartOf returns what one shard is asked of a query, at the moment when it is sent. It carries this process's clock, for the shard to check.
func (j *Joiner) PartOf(q query.Query, subregions []int) query.Query {
	first, last := subregions[0], subregions[len(subregions)-1]
	q.Held, q.HeldGaps = q.Held.Within(first, last), q.HeldGaps.Within(first, last)
	q.Subregions, q.Sliding = subregions, false
	q.Sent = j.Now()
	q.Unchecked = j.Unchecked(q.Sent)
	return q
}
