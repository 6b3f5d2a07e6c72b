package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
)

// Unjudged tells of an owned subregion's late readings in some periods, which are due. All that arrived longer ago than
// behind have been judged, unless it reports false. In a lossy flood some are always waiting, but none for long.
func (w *Watcher) Unjudged(s int, first, last roster.Period) (behind time.Duration, known bool) {
	o := &w.danger
	if _, _, partial := o.ledger.Listed(ledger.Partial, s, first, last); partial {
		return 0, false
	}
	// A window that is put off may meet a rule. In a time that has a danger already, that gives no further alarm.
	for p, _, found := o.ledger.Listed(ledger.Postponed, s, first, last); found; p, _, found = o.ledger.Listed(ledger.Postponed, s, p+1, last) {
		if !o.hasDangerNear(s, p) {
			return 0, false
		}
	}
	oldest, _, arrived := o.ledger.Listed(ledger.Arrived, s, first, last)
	if !arrived {
		return 0, true
	}
	state := &o.reviews[s-o.owned.First]
	covered := state.ofArrived.recent.covered
	if oldest < o.firstRecent(state.due) {
		covered = min(covered, state.ofArrived.older.covered)
	}
	return w.clock.Now().Sub(covered).Abs(), covered != 0
}

// hasDangerNear allows for the length of a look, all of whose periods are put off together.
func (o *dangerMonitor) hasDangerNear(s int, p roster.Period) bool {
	from, to := o.plan.PeriodStart(p).Add(-reviewAtOnce), o.plan.PeriodStart(p+1).Add(reviewAtOnce)
	return slices.ContainsFunc(o.logOf(s).Episodes(), func(e alarm.Episode) bool {
		return e.Kind == api.Danger && e.Opened <= to && from <= e.Closed || e.Kind == alarm.LateDanger && e.During.From <= to && from <= e.During.To
	})
}
