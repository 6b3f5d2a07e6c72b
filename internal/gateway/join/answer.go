package join

import (
	"fmt"
	"slices"
	"sync"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/excerpt"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// AnswerKind is the question for a shard's parts. Its body is a Share in CBOR, and its reply is from AppendPacked.
const AnswerKind = "answer"

// Share is a query about one shard's subregions, with the window and the watermark of the process that took it.
type Share struct {
	query.Query
	// MaxEntries is the most that the reply may have, as Entries counts them.
	MaxEntries int
	// Alone says that no other shard is asked, so this one may choose a later watermark: see Settle.
	Alone bool `json:",omitempty"`
}

// Settle gives a share that is alone the latest watermark that its shard offers, up to the time at which it was sent.
func (s *Share) Settle(offer func(*query.Query) roster.Time) {
	if s.Alone {
		s.Watermark = max(s.Watermark, min(offer(&s.Query), query.Instant(s.Sent.Stamp())))
	}
}

// Limits bounds an answer's entries.
type Limits struct {
	// Answer is for the answer.
	Answer int
	// Replies is for all the shards' replies together, which arrive before they can be charged to the client.
	Replies int
}

// Entries counts an answer's gaps and readings. The rows of its list count for less, as they take less memory.
func Entries(a *api.Answer, rows *excerpt.List) int {
	const readingBytes = 40
	return len(a.Readings) + len(a.Gaps) + len(rows.Cuts()) + (rows.Len()*excerpt.RowBytes+readingBytes-1)/readingBytes
}

// joining is one answer in the making.
type joining struct {
	*Joiner
	terms
	limits Limits
	answer *api.Answer
	rows   *excerpt.List
	// keepsList is false if the caller needs all rows among the answer's Readings.
	keepsList bool
	// hasty is set once the query is being asked again, at its earliest watermark.
	hasty bool
}

// terms is a query as it is sent, and the watermark that it came with.
type terms struct {
	query    query.Query
	earliest roster.Time
}

// Answer makes the answer to a query in a, which the caller then concludes. If rows is not nil, the last rows may be there instead.
// A sliding query may get the window of a like one that arrived a moment after it.
func (j *Joiner) Answer(q query.Query, limits Limits, a *api.Answer, rows *excerpt.List) error {
	x := &joining{Joiner: j, terms: terms{q, q.Watermark}, limits: limits, answer: a, rows: rows, keepsList: rows != nil}
	if rows == nil {
		x.rows = new(excerpt.List)
		defer x.rows.Reset()
	}
	if j.Plan.ShardOf(q.Subregions[0]) == j.Plan.ShardOf(q.Subregions[len(q.Subregions)-1]) {
		return x.round()
	}
	if err := j.Date(&x.query); err != nil {
		return err
	}
	if err := x.settle(); err != nil || !j.Hasty(a, x.earliest) {
		return err
	}
	x.query.Watermark, x.hasty = x.earliest, true
	return x.settle()
}

// settle asks again while the shards disagree about sealed history.
func (x *joining) settle() error {
	_, err := query.Settle(x.Plan, x.query, func(again query.Query) (*api.Answer, error) {
		x.query.Sparing = again.Sparing
		return x.answer, x.round()
	})
	return err
}

// round asks every shard once, and replaces the answer.
func (x *joining) round() error {
	shares := query.Split(x.Plan, x.query.Subregions)
	request := &gateway.Request{Kind: AnswerKind, Patience: x.Patience, Terms: x.terms, Dated: x.earliest}
	if len(shares) > 1 {
		request.Shape = x.shape()
	}
	result, err := x.ask(request, shares, func(subregions []int) []byte { return x.share(subregions, x.shareOfRoom(subregions)) })
	if err != nil {
		return err
	}
	x.terms = result.Terms.(terms)
	x.query.Sliding = false // a later round must be about the same window
	if err := x.checkPlan(&x.query, result); err != nil {
		return err
	}
	if x.Due == 0 && x.leastRefused(shares, result) > x.limits.Answer {
		return TooMany(x.limits.Answer)
	}
	x.query.EmptyAnswerIn(x.answer)
	x.rows.Reset()
	var unjoined int64
	for i := range result.Replies {
		unjoined += int64(len(result.Replies[i].Body))
	}
	for i, share := range shares {
		if err := x.add(share, result, &result.Replies[i], unjoined); err != nil {
			return err
		}
		unjoined -= int64(len(result.Replies[i].Body))
	}
	// A shard that did not answer has not said this, and a stream's labels do not list a part once it is complete.
	for i := range x.answer.Subregions {
		if p := &x.answer.Subregions[i]; p.Started == 0 {
			p.Started = query.StartedAfter(x.Plan, p.Subregion, x.query.From)
		}
	}
	return x.Hold(x.answer, x.rows, 0)
}

// leastRefused returns how many entries the shards have at least that had too many for their shares. In a wide flood that spares asking them again, one by one.
func (x *joining) leastRefused(shares []query.ShardSplit, result *gateway.Result) (entries int) {
	for i, share := range shares {
		if reply := &result.Replies[i]; reply.Outcome == gateway.Refused && reply.Problem.Type == api.TooManyProblem {
			entries += x.shareOfRoom(share.Subregions)
		}
	}
	return entries
}

// shape is the same for queries that differ only by when they arrived.
func (x *joining) shape() string {
	q := x.query
	q.Subregions, q.Bordering, q.Watermark = nil, []int{len(q.Bordering)}, 0
	if q.Sliding {
		q.EndAt(q.To - q.From)
	}
	return fmt.Sprint(api.Subregions(x.query.Subregions), x.limits, x.hasty, string(codec.Encode(&q)))
}

// shareOfRoom returns the entries that one shard may send at first.
func (x *joining) shareOfRoom(subregions []int) int {
	return min(x.limits.Answer, x.limits.Replies*len(subregions)/len(x.query.Subregions))
}

func (x *joining) share(subregions []int, room int) []byte {
	share := Share{Query: x.PartOf(x.query, subregions), MaxEntries: room, Alone: len(subregions) == len(x.query.Subregions)}
	first, _ := slices.BinarySearch(share.Bordering, subregions[0])
	end, _ := slices.BinarySearch(share.Bordering, subregions[len(subregions)-1]+1)
	share.Bordering = share.Bordering[first:end]
	return codec.Encode(&share)
}

// add appends one shard's parts. unjoined is the length of its reply and of those that follow.
func (x *joining) add(share query.ShardSplit, result *gateway.Result, reply *gateway.Reply, unjoined int64) error {
	if reply.Outcome == gateway.Refused && reply.Problem.Type == api.TooManyProblem {
		if room := x.limits.Answer - Entries(x.answer, x.rows); room > x.shareOfRoom(share.Subregions) {
			more, err := x.askForMore(share, room)
			if err != nil {
				return err
			}
			reply = &more.Replies[0]
		} else if x.Due == 0 {
			return TooMany(x.limits.Answer)
		}
	}
	if reply.Outcome != gateway.Answered {
		detail, err := x.failure(result, reply)
		if err == nil {
			share.Merge(x.answer, nil, detail)
		}
		return err
	}
	if err := x.Hold(x.answer, x.rows, unjoined+x.growth()*int64(len(reply.Body))); err != nil {
		return err
	}
	if err := x.unpack(share, reply.Body); err != nil {
		return fmt.Errorf("shard %d: %w", share.Shard, err)
	}
	if x.Due == 0 && listed(x.answer, x.rows) > x.limits.Answer {
		return TooMany(x.limits.Answer)
	}
	return nil
}

// listed is Entries with the gaps in sheets, since a stream's first answer lists them all.
func listed(a *api.Answer, rows *excerpt.List) int { return Entries(a, rows) + a.Unlisted.InSheets() }

// growth is about the most memory that a byte of a reply takes once it is unpacked.
func (x *joining) growth() int64 {
	if x.query.Sheets { // which stay packed
		return 1
	}
	return 8
}

// askForMore asks a shard again that had too much for its share, with all the room that the answer has. A storm's gaps lie in a few
// shards. They are asked one at a time, so that no more than the room is ever unaccounted for.
func (x *joining) askForMore(share query.ShardSplit, room int) (*gateway.Result, error) {
	request := &gateway.Request{Kind: AnswerKind, Patience: x.Patience}
	return x.ask(request, []query.ShardSplit{share}, func(subregions []int) []byte { return x.share(subregions, room) })
}

// unpacked has answers whose room can take a shard's parts.
var unpacked = sync.Pool{New: func() any { return new(api.Answer) }}

func (x *joining) unpack(share query.ShardSplit, body []byte) error {
	const mostToKeep = 256 << 10
	parts := unpacked.Get().(*api.Answer)
	defer func() {
		if parts.Gaps = excerpt.FreeGaps(parts.Gaps); len(body) <= mostToKeep {
			unpacked.Put(parts)
		}
	}()
	runs, err := packed.ReadAnswer(body, parts)
	if err != nil {
		return err
	}
	if !share.Matches(parts) {
		share.Merge(x.answer, nil, "")
		return nil
	}
	if x.Due != 0 && listed(x.answer, x.rows)+listed(parts, nil) > x.limits.Answer {
		share.Merge(x.answer, nil, tooMuch)
		return nil
	}
	if len(share.Subregions) == len(x.query.Subregions) {
		x.answer.Watermark = parts.Watermark
	}
	if len(parts.Readings) > 0 { // an answer's own rows come before those of its list
		x.rows.MoveTo(x.answer)
	}
	query.Append(x.answer, parts)
	if err := readRuns(runs, x.rows, x.Places, x.Plan); err != nil {
		return err
	}
	if !x.keepsList {
		x.rows.MoveTo(x.answer)
	}
	return nil
}
