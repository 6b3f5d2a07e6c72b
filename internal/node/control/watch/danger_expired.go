package watch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// Readings that come later than the retention are judged as they pass. Those of their time that came
// sooner are gone, and count as calm, like the unheard in an outage.

const (
	// A backlog brings a window's readings sensor by sensor. So they are remembered until none has come for so long.
	rememberExpired = 24 * time.Hour
	// mostExpired is how many are remembered of one subregion.
	mostExpired = 100_000
)

// expiredReadings are those that the monitor has taken from a subregion's queue.
type expiredReadings struct {
	bySlot map[roster.Slot]danger.Reading
	// waiting is since when the queue has had any, or 0. judged is when the last were taken.
	waiting, judged roster.Time
}

// judgeExpired judges one stretch of a subregion's queue, once the records of other replicas have had time to come.
func (o *dangerMonitor) judgeExpired(l evaluation) {
	s, x := l.subregion, &o.reviews[l.subregion-o.owned.First].expired
	next, found := o.ledger.NextExpired(s)
	if x.waiting = sinceWhen(found, x.waiting, l.now); !found || l.now.Sub(x.waiting).Abs() < recordsLatest {
		if x.bySlot != nil && l.now.Sub(x.judged) > rememberExpired {
			x.bySlot = nil
		}
		return
	}
	half := roster.Period(reviewAtOnce / o.plan.Period / 2)
	taken := o.ledger.TakeExpired(s, next-half, next+half)
	if _, more := o.ledger.NextExpired(s); !more {
		x.waiting = 0
	}
	if len(taken) == 0 {
		return
	}
	x.judged = l.now
	during := o.remember(x, taken)
	l.seen = o.evidenceOf(s)
	l.seen.withExpired = true
	k := &look{evaluation: l}
	inService, expected := o.census.in(s, l.present).Usual, o.ledger.Expected(s, o.plan.PeriodAt(l.present), o.dead(s, during.From))
	o.rules.during(during.From, during.To.Add(danger.MaxOver), l.checked(), func(e *edition, began, from, to roster.Time) {
		for _, r := range gravestFirst(e.For(o.plan, s, inService)) {
			t := &trial{edition: *e, rule: r, from: max(from.Add(-reviewAtOnce), began),
				ends:    alarm.Span{From: from, To: min(to, during.To.Add(r.Window()), o.judgedUpTo(l))},
				atLeast: int(mostlyHeard * danger.UsualOf(o.plan, expected[r.Measures], r.Window()))}
			if t.ends.From < t.ends.To {
				clear(k.seen.shown[:])
				o.brief(k, t)
				t.try()
				o.tellFindings(k, t)
			}
		}
	})
}

// remember returns the time in which the readings were taken. To make room, it forgets the calm ones, and all if that is not enough.
func (o *dangerMonitor) remember(x *expiredReadings, taken []danger.Reading) alarm.Span {
	if len(x.bySlot) > mostExpired {
		maps.DeleteFunc(x.bySlot, func(_ roster.Slot, h danger.Reading) bool { return !o.ledger.Alarming(h) })
		if len(x.bySlot) > mostExpired/2 {
			x.bySlot = nil
		}
	}
	if x.bySlot == nil {
		x.bySlot = map[roster.Slot]danger.Reading{}
	}
	during := alarm.Span{From: roster.Never}
	for _, h := range taken {
		x.bySlot[roster.Slot{Sensor: h.Sensor, Period: o.plan.PeriodAt(h.Taken)}] = h
		during = alarm.Span{From: min(during.From, h.Taken-1), To: max(during.To, h.Taken)}
	}
	return during
}

// expiredInOrder is inOrder for the readings that are remembered. All are older than the ledger's.
func (o *dangerMonitor) expiredInOrder(s int, kind roster.Kind, from, to roster.Time) (readings []danger.Reading) {
	if !o.owned.Contains(s) || from >= to {
		return nil
	}
	for _, h := range o.reviews[s-o.owned.First].expired.bySlot {
		if from < h.Taken && h.Taken <= to && o.plan.Kind(h.Sensor) == kind {
			readings = append(readings, h)
		}
	}
	slices.SortFunc(readings, func(a, b danger.Reading) int {
		return cmp.Or(cmp.Compare(a.Taken, b.Taken), cmp.Compare(a.Sensor, b.Sensor))
	})
	return readings
}
