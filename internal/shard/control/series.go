package control

import (
	"example.com/levee/api"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// Trends returns the steps of each of the query's subregions, once the pending query
// is ready. It calls between now and then, and gives up if that fails.
func (t *PendingQuery) Trends(stepping query.Stepping, between func() error) (trends []api.Trend, err error) {
	trends = make([]api.Trend, len(t.parts))
	for i := range trends {
		trends[i], err = t.Trend(i, stepping, between)
		if err != nil {
			return nil, err
		}
	}
	return trends, nil
}

// Trend is Trends for the query's i-th subregion. Different ones may be asked for at the same time.
func (t *PendingQuery) Trend(i int, stepping query.Stepping, between func() error) (api.Trend, error) {
	return t.node.ledger.Trend(t.query, stepping, t.query.Subregions[i], t.standing(i), between)
}

// Hasty is query.Hasty for a series: it reports whether the steps would miss a slot that is not yet overdue.
func (t *PendingQuery) Hasty(overdue roster.Time, between func() error) (bool, error) {
	end := t.query
	if end.From = max(end.From, overdue); end.From >= min(end.To, end.Watermark) {
		return false, nil
	}
	oneStep := query.OneStep(roster.AllValues)
	for i, s := range end.Subregions {
		trend, err := t.node.ledger.Trend(end, oneStep, s, t.standing(i), between)
		if err != nil {
			return false, err
		}
		if trend.Steps[0].Missing > 0 {
			return true, nil
		}
	}
	return false, nil
}
