package ledger

import (
	"example.com/levee/internal/ledger/arrivals"
	"example.com/levee/internal/ledger/query"
	"example.com/levee/internal/proto/report"
)

// listener gathers the news of one call of Enter.
type listener struct {
	tell     func([]query.News)
	arrivals *arrivals.Log
	gathered []query.News
}

// Listen has Enter and Adopt end by calling tell with the news of the owned subregions,
// if there is any. The slice is used again afterwards.
func (l *Ledger) Listen(tell func([]query.News)) { l.listener.tell = tell }

// Arrivals returns the record of when that news came.
func (l *Ledger) Arrivals() *arrivals.Log { return l.listener.arrivals }

func (l *listener) listens() bool { return l.tell != nil || l.arrivals.Begun() }

// noteNews is given the report too, if the reading itself has come.
func (w *writer) noteNews(c report.Claim, delivered *report.Header) {
	l := w.ledger
	if w.untold || !l.listener.listens() || !l.owned.Contains(c.Subregion) {
		return
	}
	n := query.News{Sensor: c.Sensor, Subregion: c.Subregion, Kind: l.plan.Kind(c.Sensor), Taken: l.plan.TimeOf(c.Slot), Band: l.plan.Scale(c.Sensor).Range(c.Band), Sealed: w.sealed}
	if delivered != nil {
		n.Delivered, n.Value, n.KM = true, delivered.Value, l.subregion(c.Subregion).km[delivered.X]
	}
	l.listener.gathered = append(l.listener.gathered, n)
}

func (l *listener) flush() {
	if len(l.gathered) > 0 {
		if l.arrivals.Note(l.gathered); l.tell != nil {
			l.tell(l.gathered)
		}
		l.gathered = l.gathered[:0]
	}
}
