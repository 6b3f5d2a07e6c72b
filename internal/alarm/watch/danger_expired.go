package watch

import (
	"cmp"
	"slices"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// Readings that come later than the retention are judged as they pass. Those of their time that came
// sooner are gone, and count as calm, like the unheard in an outage.

// reviewExpired decides whether a subregion's queue is ready to be judged. The records of other replicas must have had time to come.
func (o *dangerMonitor) reviewExpired(l evaluation) {
	state := o.reviewOf(l.subregion)
	_, found := o.ledger.NextExpired(l.subregion)
	state.expired = sinceWhen(found, state.expired, l.now)
	if state.expiredDue = found && l.now.Sub(state.expired).Abs() >= recordsLatest; !state.expiredDue {
		o.ledger.ForgetExpired(l.now, l.subregion)
	}
}

// judgeExpired judges one stretch of a subregion's queue, if that is ready, and reports whether it has. The judge must have been briefed.
// This alone is judged under the lock. Its readings leave the queue as they are taken, so no checkpoint may come before its findings are filed.
func (o *dangerMonitor) judgeExpired(l evaluation) (judged bool) {
	s, state := l.subregion, o.reviewOf(l.subregion)
	next, found := o.ledger.NextExpired(s)
	if !state.expiredDue || !found {
		return false
	}
	state.expiredDue = false
	half := roster.Period(reviewAtOnce / o.plan.Period / 2)
	taken := o.ledger.TakeExpired(l.now, s, next-half, next+half)
	if _, more := o.ledger.NextExpired(s); !more {
		state.expired = 0
	}
	if len(taken) == 0 {
		return false
	}
	during := alarm.Span{From: roster.Never}
	for _, h := range taken {
		during = alarm.Span{From: min(during.From, h.Taken-1), To: max(during.To, h.Taken)}
	}
	k := &look{evaluation: l}
	inService, expected := o.fewestInService(s, during.From, during.To, l.present)
	o.rules.during(during.From, during.To.Add(danger.MaxOver), l.checked(), func(e *edition, began, from, to roster.Time) {
		for _, r := range gravestFirst(e.For(o.plan, s, inService)) {
			t := trial{rule: r, scale: r.ScaleOf(o.plan, e.In(s)), from: max(from.Add(-reviewAtOnce), began),
				ends:    alarm.Span{From: from, To: min(to, during.To.Add(r.Window()), o.judgedUpTo(l))},
				atLeast: int(mostlyHeard * observed.UsualOf(o.plan, expected[r.Measures], r.Window()))}
			if t.ends.From < t.ends.To {
				k.trials = append(k.trials, t)
			}
		}
	})
	o.judge.tryAll(k, danger.NewTallies(o.plan, withExpired{o.judge.source(), o}))
	return o.file(s)
}

// fewestInService returns the ledger's lowest Usual and Expected at the ends of a time that has expired, and at present.
// Sensors that were enrolled since must not thin a share, and only the present shows which have wandered off.
func (o *dangerMonitor) fewestInService(s int, from, to, present roster.Time) (usual, expected [roster.Kinds]int) {
	dead := o.judge.deadIn(s, from)
	usual, expected = o.census.in(s, present).Usual, o.ledger.Expected(s, o.plan.PeriodAt(present), dead)
	for _, p := range []roster.Period{o.plan.PeriodAt(from + 1), o.plan.PeriodAt(to)} {
		usualThen, expectedThen := o.ledger.InService(s, p).Usual, o.ledger.Expected(s, p, dead)
		for kind := range usual {
			usual[kind], expected[kind] = min(usual[kind], usualThen[kind]), min(expected[kind], expectedThen[kind])
		}
	}
	return usual, expected
}

// withExpired is a source that also has the readings which are remembered. It needs the process's lock.
type withExpired struct {
	judgedSource
	monitor *dangerMonitor
}

// AppendHeard implements danger.Source.
func (w withExpired) AppendHeard(all []danger.Reading, s int, kind roster.Kind, from, to roster.Time) []danger.Reading {
	if o, had := w.monitor, len(all); o.owned.Contains(s) {
		for _, h := range o.ledger.RememberedExpired(s) {
			if from < h.Taken && h.Taken <= to && o.plan.Kind(h.Sensor) == kind {
				all = append(all, h)
			}
		}
		slices.SortFunc(all[had:], func(a, b danger.Reading) int {
			return cmp.Or(cmp.Compare(a.Taken, b.Taken), cmp.Compare(a.Sensor, b.Sensor))
		})
	}
	return w.judgedSource.AppendHeard(all, s, kind, from, to)
}
