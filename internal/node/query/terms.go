package query

import "example.com/levee/internal/node/control/ledger"

// Terms returns what the query asks the ledger about each subregion.
func (q *Query) Terms() ledger.Query {
	return ledger.Query{Kind: q.Kind, Values: q.Values, Filter: q.Filter, From: q.From, To: q.To, Watermark: q.Watermark, AllGaps: q.AllGaps}
}
