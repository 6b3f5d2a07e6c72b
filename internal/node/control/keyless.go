package control

import (
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
)

// Added sensors get their keys only once their growth is settled, which can be long after its first period if
// `levee grow` broke off. They count as retired until then. A process that has not heard of the settlement excuses nothing.

// excuseKeyless must be called whenever the revisions have changed.
func (r *revoker) excuseKeyless() {
	for _, sub := range r.layout.subregions {
		until := r.seen.KeylessUntil(r.plan, sub.index)
		if until <= max(sub.keylessUntil, r.plan.StartOf(sub.index)) {
			continue
		}
		sub.keylessUntil = until
		for _, id := range r.plan.Members(sub.index) {
			if !r.plan.Spare(id) {
				r.excuseUntil(id, sub.index, until)
			}
		}
	}
}

func (r *revoker) excuseUntil(id roster.SensorID, home int, until roster.Time) {
	r.ledger.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, At: r.plan.StartOf(home), First: r.plan.FirstPeriod(id)})
	r.ledger.Obey(ledger.Order{Sensor: id, Verb: ledger.Enroll, At: until, First: r.plan.LastDue(id, until) + 1})
}
