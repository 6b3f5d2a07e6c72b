package ledger

import (
	"slices"

	"example.com/levee/internal/proto/roster"
)

// EnrolledSpares returns the spares of a home that have ever been enrolled, in order.
func (l *Ledger) EnrolledSpares(home int) (ids []roster.SensorID) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for id, book := range l.subregion(home).orders {
		if l.plan.Spare(id) && book.enrolled < roster.MaxPeriods {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
