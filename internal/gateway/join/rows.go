package join

import (
	"net/http"

	"example.com/levee/api"
	"example.com/levee/internal/gateway"
	"example.com/levee/internal/ledger/packed"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/codec"
)

// RowsKind is the question for a piece of a long answer. Its body is a query.Query in CBOR, and its reply is from AppendPacked.
const RowsKind = "rows"

// Rows gives a the first rows of a query about one subregion, and as its watermark how far those go. It vouches for nothing.
func (j *Joiner) Rows(q query.Query, a *api.Answer) error {
	request := &gateway.Request{Kind: RowsKind, Patience: j.Patience}
	result, err := j.ask(request, query.Split(j.Plan, q.Subregions), func([]int) []byte { return codec.Encode(&q) })
	if err != nil {
		return err
	}
	switch reply := &result.Replies[0]; reply.Outcome {
	case gateway.Answered:
		_, err = packed.ReadAnswer(reply.Body, a)
		return err
	case gateway.Refused:
		return reply.Problem
	default:
		return problem(http.StatusServiceUnavailable, "no control process of shard %d has answered", reply.Shard)
	}
}
