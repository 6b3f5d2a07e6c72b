package office

import (
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// Added sensors get their keys only once their growth is settled, which can be long after its first period if
// `levee grow` broke off. They count as retired until then. A process that has not heard of the settlement excuses nothing.

// excuseKeyless must be called whenever the revisions have changed.
func (r *Revoker) excuseKeyless() {
	for _, sub := range r.layout.Subregions {
		until := r.seen.KeylessUntil(r.plan, sub.Index)
		if until <= max(*r.keylessUntil.Of(sub), r.plan.StartOf(sub.Index)) {
			continue
		}
		*r.keylessUntil.Of(sub) = until
		for _, id := range r.plan.Members(sub.Index) {
			if !r.plan.Spare(id) {
				r.excuseUntil(id, sub.Index, until)
			}
		}
	}
}

func (r *Revoker) excuseUntil(id roster.SensorID, home int, until roster.Time) {
	r.ledger.Obey(ledger.Order{Sensor: id, Verb: ledger.Retire, At: r.plan.StartOf(home), First: r.plan.FirstPeriod(id)})
	r.ledger.Obey(ledger.Order{Sensor: id, Verb: ledger.Enroll, At: until, First: r.plan.LastDue(id, until) + 1})
}

// KeylessUntil returns when an added subregion's sensors got their keys if that was late, or 0.
func (r *Revoker) KeylessUntil(sub *view.Subregion) roster.Time { return *r.keylessUntil.Of(sub) }
