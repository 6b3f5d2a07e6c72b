package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Peak is the ledger's, for the query's i-th subregion, once the pending query is ready. Different ones may be asked for at the same time.
func (t *PendingQuery) Peak(i int, limit roster.Value, between func() error) (api.PeakPlace, error) {
	return t.node.ledger.Peak(t.query, limit, t.query.Subregions[i], t.standing(i), between)
}
