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

// HeardSpares returns an order for each owned spare that owes slots only because it has been heard.
// Without that, a ledger that is built after those reports have expired would take it for unused.
func (l *Ledger) HeardSpares() (orders []Order) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for home := range l.owned.All {
		sub, members := l.subregion(home), l.plan.Members(home)
		for member := l.plan.Sensors[home]; member < len(members); member++ {
			t, book := sub.Tracks[member], sub.orders[members[member]]
			if len(t) > 0 && (book == nil || t[0].First.Period < min(book.enrolled, book.heard)) {
				orders = append(orders, Order{Sensor: members[member], Verb: Void, First: t[0].First.Period})
			}
		}
	}
	return orders
}
