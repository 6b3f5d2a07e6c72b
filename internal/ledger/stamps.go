package ledger

import (
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// A reader that keeps what AppendHeard gave it need read again only the periods whose stamps have changed.
//
// Invariant: whatever can change the readings of a subregion and period calls touch or touchAll, under the write lock.

// stampedPeriods is how many counters a subregion has. Periods that share one cost each other only a needless read.
const stampedPeriods = 256

// touches counts the changes of a subregion's pages, in all and by period.
type touches struct {
	all      uint32
	byPeriod [stampedPeriods]uint32
}

func (t *touches) of(p roster.Period) *uint32 { return &t.byPeriod[uint32(p)%stampedPeriods] }

// touch says that a page or its carried digests are about to change.
func (l *Ledger) touch(s int, p roster.Period) {
	t := &l.subregion(s).touches
	t.all++
	*t.of(p)++
}

// touchAll says that any may.
func (l *Ledger) touchAll() { l.touchesOfAll++ }

// touchExpiring says that the periods before a new floor are about to go.
func (l *Ledger) touchExpiring(floor roster.Period) {
	for s := range l.paged.All {
		for p := max(l.floor, floor-stampedPeriods); p < floor; p++ {
			l.touch(s, p)
		}
	}
}

// AppendStamps appends those of some periods of a subregion that the ledger covers. They must be taken before the readings are.
func (l *Ledger) AppendStamps(all []observed.Stamp, s int, first, last roster.Period) []observed.Stamp {
	l.mu.RLock()
	defer l.mu.RUnlock()
	// A band's sensor can be a reach from its home, and can have been heard a reach to the other side.
	near := l.plan.Widen(roster.Span{First: s, Last: s}, 2*l.plan.Reach)
	near = roster.Span{First: max(near.First, l.paged.First), Last: min(near.Last, l.paged.Last)}
	nearIn := func(p roster.Period) (sum uint32) {
		for other := near.First; other <= near.Last; other++ {
			sum += *l.subregion(other).touches.of(p)
		}
		return sum
	}
	// sum slides over the changes nearby, in each period and in the earlier ones by which its bands can be placed.
	var sum uint32
	back, bounded := l.placedFrom()
	for other := near.First; !bounded && other <= near.Last; other++ {
		sum += l.subregion(other).touches.all
	}
	for p := first - back; p < first; p++ {
		sum += nearIn(p)
	}
	for p := first; p <= last; p++ {
		sum += nearIn(p)
		stamp := observed.Stamp(*l.subregion(s).touches.of(p) + l.touchesOfAll)
		if l.mayHaveBands(s, p) {
			stamp |= observed.Stamp(sum) << 32
		}
		all = append(all, stamp)
		sum -= nearIn(p - back)
	}
	return all
}

// mayHaveBands reports whether a period may have any slot of which only the band is known. The sensor's other reports then place it, or displace it.
func (l *Ledger) mayHaveBands(s int, period roster.Period) bool {
	sub := l.subregion(s)
	p := sub.pages[period]
	return p == nil || len(p.Notes) > 0 || sub.Carried.heardIn(run{period, period})
}

// placedFrom returns how many periods before a band the report can be that places it. Where sensors hardly move, that is unbounded.
func (l *Ledger) placedFrom() (back roster.Period, bounded bool) {
	const most = 32
	staysNear := l.plan.Range / 2 / (l.plan.TopSpeed * l.plan.Period.Seconds())
	if staysNear > most {
		return 0, false
	}
	return lookBack + roster.Period(staysNear) + 1, true
}
