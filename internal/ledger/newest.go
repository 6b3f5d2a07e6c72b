package ledger

import "example.com/levee/internal/proto/roster"

// Newest returns when the newest delivered reading of subregion s was taken,
// if there is one in the recent past. A reading dated after now does not count.
func (l *Ledger) Newest(s int, now roster.Time) (taken roster.Time, found bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for period := l.plan.PeriodAt(now); period >= l.firstRecent(now) && !found; period-- {
		p := l.subregion(s).pages[period]
		if p == nil {
			continue
		}
		for _, rs := range p.Rows {
			for i := len(rs) - 1; i >= 0; i-- {
				if t := l.plan.TimeOf(roster.Slot{Sensor: rs[i].key().sensor(), Period: period}); t <= now {
					taken, found = max(taken, t), true
					break
				}
			}
		}
	}
	return taken, found
}
