package ledger

import (
	"slices"

	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A reading from before the floor has no page, and is in no answer. If the danger rules have
// not seen it, it waits for them in a queue, which is saved like the dockets.
// These methods may be called only where the ledger may be changed.

// A queue of so many takes only alarming readings, and one of twice as many takes none.
const longQueue = 100_000

// queueExpired takes a reading of an owned subregion.
func (l *Ledger) queueExpired(s int, h danger.Reading) {
	if sub := l.subregion(s); len(sub.Expired) < longQueue || len(sub.Expired) < 2*longQueue && l.Alarming(h) {
		sub.Expired, sub.dirty = append(sub.Expired, h), true
	}
}

// Alarming reports whether a reading is beyond the alarm limits.
func (l *Ledger) Alarming(h danger.Reading) bool {
	return !l.plan.Scale(h.Sensor).Normal.Overlaps(h.Value)
}

// arrivedExpired queues a reading that has just come, if it is from before the floor.
func (l *Ledger) arrivedExpired(h *report.Header) {
	if h.Period < l.floor && l.owned.Contains(h.Subregion) {
		l.queueExpired(h.Subregion, danger.Reading{Taken: l.plan.TimeOf(h.Slot), Sensor: h.Sensor, Value: roster.Range{Min: h.Value, Max: h.Value}, X: h.X, Placed: true})
	}
}

// QueueUnjudged queues the readings of the periods before a new floor that are still on a docket. Whoever judges the ledger calls it before Expire.
func (l *Ledger) QueueUnjudged(floor roster.Period) {
	for s := range l.owned.All {
		for _, d := range []Docket{Arrived, Postponed} {
			for p, _, found := l.Listed(d, s, l.floor, floor-1); found && len(l.subregion(s).Expired) < 2*longQueue; p, _, found = l.Listed(d, s, p+1, floor-1) {
				for kind := range roster.Kind(roster.Kinds) {
					for _, h := range l.AppendHeard(nil, s, kind, l.plan.PeriodStart(p)-1, l.plan.PeriodStart(p+1)-1) {
						h.Carried, h.Among = false, 0 // the caller allows for all the unheard
						l.queueExpired(s, h)
					}
				}
			}
		}
	}
}

// NextExpired returns the period of the most urgent reading in an owned subregion's queue.
func (l *Ledger) NextExpired(s int) (_ roster.Period, found bool) {
	queue := l.subregion(s).Expired
	if len(queue) == 0 {
		return 0, false
	}
	return l.plan.PeriodAt(queue[max(0, slices.IndexFunc(queue, l.Alarming))].Taken), true
}

// TakeExpired takes the readings of some periods out of that queue.
func (l *Ledger) TakeExpired(s int, first, last roster.Period) (taken []danger.Reading) {
	sub := l.subregion(s)
	var left []danger.Reading
	for _, h := range sub.Expired {
		if p := l.plan.PeriodAt(h.Taken); p < first || p > last {
			left = append(left, h)
		} else if !l.Revoked(h.Sensor) {
			taken = append(taken, h)
		}
	}
	sub.Expired, sub.dirty = left, true
	return taken
}
