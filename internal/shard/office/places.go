package office

import (
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/shard/view"
)

// RecordPlaces files where an owned subregion's silent sensors were last heard, as those reports become old enough
// to be sealed or to expire. It must be called once a heartbeat, with the time by which readings may be deleted, or 0.
func (o *Office) RecordPlaces(sub *view.Subregion, agreed roster.Time) {
	settings := o.plan.InForce()
	edge := o.plan.PeriodAt(agreed.Add(-min(settings.SealAfter, settings.Retention)))
	if placed := o.placed.Of(sub); edge > *placed {
		*placed = edge
		if places := o.ledger.UnrecordedPlaces(sub.Index, edge); places != nil {
			o.Record(sub, Record{Places: places}, nil)
		}
	}
}
