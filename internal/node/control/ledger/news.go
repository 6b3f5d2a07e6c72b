package ledger

import (
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// News is a reading, or a digest of one, that the ledger has just come to know.
type News struct {
	Subregion int
	Kind      roster.Kind
	Taken     roster.Time
	// Band holds its value.
	Band roster.Range
}

// listener gathers the news of one call of Enter.
type listener struct {
	tell     func([]News)
	gathered []News
}

// Listen has Enter end by calling tell with the news of the owned subregions,
// if there is any. The slice is used again afterwards.
func (l *Ledger) Listen(tell func([]News)) { l.listener.tell = tell }

func (l *Ledger) noteNews(c report.Claim) {
	if l.listener.tell != nil && l.owned.Contains(c.Subregion) {
		l.listener.gathered = append(l.listener.gathered, News{c.Subregion, l.plan.Kind(c.Sensor), l.plan.TimeOf(c.Slot), l.plan.Scale(c.Sensor).Range(c.Band)})
	}
}

func (l *listener) flush() {
	if len(l.gathered) > 0 {
		l.tell(l.gathered)
		l.gathered = l.gathered[:0]
	}
}
