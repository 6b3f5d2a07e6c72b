package watch

import (
	"cmp"
	"slices"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// Readings that come later than the retention are judged as they pass. Those of their time that came
// sooner are gone, and count as calm, like the unheard in an outage.

// judgeExpired judges one stretch of a subregion's queue, once the records of other replicas have had time to come.
func (o *dangerMonitor) judgeExpired(l evaluation) {
	s, state := l.subregion, &o.reviews[l.subregion-o.owned.First]
	next, found := o.ledger.NextExpired(s)
	if state.expired = sinceWhen(found, state.expired, l.now); !found || l.now.Sub(state.expired).Abs() < recordsLatest {
		o.ledger.ForgetExpired(l.now, s)
		return
	}
	half := roster.Period(reviewAtOnce / o.plan.Period / 2)
	taken := o.ledger.TakeExpired(l.now, s, next-half, next+half)
	if _, more := o.ledger.NextExpired(s); !more {
		state.expired = 0
	}
	if len(taken) == 0 {
		return
	}
	during := alarm.Span{From: roster.Never}
	for _, h := range taken {
		during = alarm.Span{From: min(during.From, h.Taken-1), To: max(during.To, h.Taken)}
	}
	l.seen = o.evidenceOf(s)
	l.seen.withExpired = true
	k := &look{evaluation: l}
	inService, expected := o.fewestInService(s, during.From, during.To, l.present)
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

// fewestInService returns the ledger's lowest Usual and Expected at the ends of a time that has expired, and at present.
// Sensors that were enrolled since must not thin a share, and only the present shows which have wandered off.
func (o *dangerMonitor) fewestInService(s int, from, to, present roster.Time) (usual, expected [roster.Kinds]int) {
	dead := o.dead(s, from)
	usual, expected = o.census.in(s, present).Usual, o.ledger.Expected(s, o.plan.PeriodAt(present), dead)
	for _, p := range []roster.Period{o.plan.PeriodAt(from + 1), o.plan.PeriodAt(to)} {
		usualThen, expectedThen := o.ledger.InService(s, p).Usual, o.ledger.Expected(s, p, dead)
		for kind := range usual {
			usual[kind], expected[kind] = min(usual[kind], usualThen[kind]), min(expected[kind], expectedThen[kind])
		}
	}
	return usual, expected
}

// expiredInOrder is inOrder for the readings that are remembered. All are older than the ledger's.
func (o *dangerMonitor) expiredInOrder(s int, kind roster.Kind, from, to roster.Time) (readings []danger.Reading) {
	if !o.owned.Contains(s) || from >= to {
		return nil
	}
	for _, h := range o.ledger.RememberedExpired(s) {
		if from < h.Taken && h.Taken <= to && o.plan.Kind(h.Sensor) == kind {
			readings = append(readings, h)
		}
	}
	slices.SortFunc(readings, func(a, b danger.Reading) int {
		return cmp.Or(cmp.Compare(a.Taken, b.Taken), cmp.Compare(a.Sensor, b.Sensor))
	})
	return readings
}
