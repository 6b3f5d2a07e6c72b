package ledger

import (
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// AppendHeard appends all that is known of one kind's readings in subregion s,
// in from < time <= to. A slot counts once, however many versions it has, and not at all after its sensor's revocation.
func (l *Ledger) AppendHeard(all []observed.Reading, s int, kind roster.Kind, from, to roster.Time) []observed.Reading {
	l.mu.RLock()
	defer l.mu.RUnlock()
	places := locator{Ledger: l}
	for period := max(l.floor, l.plan.PeriodAt(from+1)); period <= l.plan.PeriodAt(to); period++ {
		p, start := places.page(s, period), l.plan.PeriodStart(period)
		rs := p.Rows[kind]
		for i, r := range rs {
			taken := r.key().taken(start)
			if from < taken && taken <= to && (i == 0 || rs[i-1].key() != r.key()) && !l.lockedOut(roster.Slot{Sensor: r.key().sensor(), Period: period}) {
				all = append(all, observed.Reading{Taken: taken, Sensor: r.key().sensor(), Value: roster.Range{Min: r.value(), Max: r.value()}, X: r.x(), Placed: true})
			}
		}
		for i := range p.Notes {
			at := p.Notes[i].Key
			taken, id := at.taken(start), at.sensor()
			if l.plan.Kind(id) != kind || taken <= from || taken > to || len(rs.at(at)) > 0 || i > 0 && p.Notes[i-1].Key == at {
				continue
			}
			slot := roster.Slot{Sensor: id, Period: period}
			// A segment of a subregion next door has sensors that the ledger does not follow.
			if !l.concerns(slot) || l.lockedOut(slot) {
				continue
			}
			reading := observed.Reading{Taken: taken, Sensor: id, Value: l.plan.Scales[kind].Range(p.Notes[i].Band)}
			if km := places.placeOf(&p.Notes[i], s, slot); km != nil {
				reading.X, reading.Placed = l.plan.Cell(s, *km), true
			}
			all = append(all, reading)
		}
	}
	return l.appendCarried(all, s, kind, from, to)
}

// SilentSlots counts those of one kind, in from < time <= to, that may have been taken in subregion s.
func (l *Ledger) SilentSlots(s int, kind roster.Kind, from, to roster.Time) (count int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, silent := range l.silences(nil, s, kind, from, to) {
		count += int(silent.Last-silent.First) + 1
	}
	return count
}

// SilentBeside is SilentSlots for subregion other, without those that s has too.
func (l *Ledger) SilentBeside(s, other int, kind roster.Kind, from, to roster.Time) (count int) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	own := l.silences(nil, s, kind, from, to)
	for _, silent := range l.silences(nil, other, kind, from, to) {
		count += int(silent.Last-silent.First) + 1
		for _, o := range own {
			if both := o.within(silent.run); o.sensor == silent.sensor && !both.empty() {
				count -= int(both.Last-both.First) + 1
			}
		}
	}
	return count
}

// taken returns the slot's time in the period that begins at start.
func (p slotKey) taken(start roster.Time) roster.Time { return start + roster.Time(p.millis()*1e6) }
