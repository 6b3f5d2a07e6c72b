package join

import (
	"net/http"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
	"example.com/levee/internal/proto/roster"
)

// RowsKind is the question for a piece of a long answer. Its body is a query.Piece in CBOR, and its reply is from AppendSlice.
const RowsKind = "rows"

// AppendSlice adds to a reply the rows of its next slice, which go up to a time.
func AppendSlice(reply []byte, rows []api.Reading, reached roster.Time) []byte {
	const readingBytes = 12
	return packed.AppendAnswer(slices.Grow(reply, readingBytes*len(rows)), &api.Answer{Readings: rows, Watermark: reached.Stamp()})
}

// Rows calls use for each of a piece's first slices, with its first rows and how far those go. They lie in the room of an answer. It vouches for nothing.
func (j *Joiner) Rows(p *query.Piece, room *api.Answer, use func(rows []api.Reading, reached roster.Time)) error {
	request := &gateway.Request{Kind: RowsKind, Patience: j.Patience}
	result, err := j.ask(request, query.Split(j.Plan, p.Subregions), func([]int) []byte { return codec.Encode(p) })
	if err != nil {
		return err
	}
	switch reply := &result.Replies[0]; reply.Outcome {
	case gateway.Answered:
		for left := reply.Body; len(left) > 0; use(room.Readings, query.Instant(room.Watermark)) {
			if left, err = packed.ReadAnswer(left, room); err != nil {
				return err
			}
		}
		return nil
	case gateway.Refused:
		return reply.Problem
	default:
		return problem(http.StatusServiceUnavailable, "no control process of shard %d has answered", reply.Shard)
	}
}
