package watch

import (
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

// Unjudged tells of an owned subregion's late readings in some periods, which are due. All that arrived longer ago than
// behind have been judged, unless it reports false. In a lossy flood some are always waiting, but none for long.
func (w *Watcher) Unjudged(s int, first, last roster.Period) (behind time.Duration, known bool) {
	o := &w.danger
	state := &o.reviews[s-o.owned.First]
	if _, _, partial := o.ledger.Listed(ledger.Partial, s, first, last); partial {
		return 0, false
	}
	// A window that is put off may raise an alarm, or add to one. In a lossy flood some always are, but they only repeat it.
	for p, _, found := o.ledger.Listed(ledger.Postponed, s, first, last); found; p, _, found = o.ledger.Listed(ledger.Postponed, s, p+1, last) {
		if !state.idle[p] {
			return 0, false
		}
	}
	oldest, _, arrived := o.ledger.Listed(ledger.Arrived, s, first, last)
	if !arrived {
		return 0, true
	}
	covered := state.ofArrived.recent.covered
	if oldest < o.firstRecent(state.due) {
		covered = min(covered, state.ofArrived.older.covered)
	}
	return w.clock.Now().Sub(covered).Abs(), covered != 0
}

// postpone puts a look's periods off. One is idle only if it has been so each time since it came on that docket.
func (o *dangerMonitor) postpone(k *look, idle bool) {
	state := &o.reviews[k.subregion-o.owned.First]
	if state.idle == nil {
		state.idle = map[roster.Period]bool{}
	}
	for p := k.first; p <= k.last; p++ {
		_, _, listed := o.ledger.Listed(ledger.Postponed, k.subregion, p, p)
		state.idle[p] = idle && (!listed || state.idle[p])
	}
	o.ledger.List(ledger.Postponed, k.subregion, k.first, k.last)
}
