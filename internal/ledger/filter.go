package ledger

import (
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/roster"
)

// narrow returns the rows of a page of subregion s that pass.
func narrow(f *query.Filter, plan *roster.Plan, s int, rs rows) (passed rows) {
	if f.IsZero() {
		return rs
	}
	for _, r := range rs {
		if f.Wants(r.key().sensor()) && (f.KM == nil || f.KM.Contains(plan.KM(s, r.x()))) {
			passed = append(passed, r)
		}
	}
	return passed
}
