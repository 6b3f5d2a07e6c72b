package watch

import (
	"cmp"
	"slices"
	"sync"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

// Package danger decides whether to ask. This gives it the readings and the earlier asks, and records what it returns.

// caseOf returns what a rule of some edition is tried on, for the windows that end in some time.
func (o *dangerMonitor) caseOf(l evaluation, e *edition, r *danger.Rule, ends alarm.Span) danger.Case {
	s, log := l.subregion, o.logOf(l.subregion)
	c := danger.Case{Plan: o.plan, Subregion: s, Rules: o.rulesIn(e, s, ends.To), Remind: o.plan.InForce().Remind, Restored: o.restored(ends.To), Asks: log.DangerAsks(ends.Around(o.plan.InForce().Remind))}
	c.OutOfService = o.plan.SensorsOf(s, r.Measures) - o.census.in(s, ends.To).Usual[r.Measures]
	c.Stood = log.Stood(ends, func(ev *alarm.Event) bool { return o.follows(s, c.Rules, r, ev) })
	c.Heard = func(side int, from, to roster.Time) []danger.Reading {
		return l.seen.heard(side, r.Measures, alarm.Span{From: from, To: to}, ends)
	}
	c.Beyond = func(from, to roster.Time) (all []danger.Reading) {
		for _, b := range o.beyondBorders(l, c.Rules, r, alarm.Span{From: from, To: to}, ends) {
			all = append(all, b.readings...)
		}
		return all
	}
	return c
}

// uncoveredNow returns a rule's asks for the present.
func (o *dangerMonitor) uncoveredNow(l evaluation, r *danger.Rule) []danger.Ask {
	c, gathers := o.caseOf(l, o.rules.current(), r, l.window()), o.gathersReminders(l)
	if gathers {
		c.Remind /= 2
	}
	asks, _ := r.Uncovered(c, l.present-1, l.present)
	if !gathers && asks != nil && asks[0].Reminder {
		o.remindedAt = l.now
	}
	return asks
}

// gathersReminders reports whether one has just fallen due. Those that are half way to it then go with
// it. Otherwise a flood that reached its subregions one by one would go on reminding for each in turn.
func (o *dangerMonitor) gathersReminders(l evaluation) bool {
	return l.now.Sub(o.remindedAt).Abs() <= alarm.Gather
}

// raiseUnmet records growth under a rule that is not met, and reports whether anything stands that it can be of.
// That rule may have been edited since, and what stands must not change.
func (o *dangerMonitor) raiseUnmet(l evaluation, r *danger.Rule, asks []danger.Ask) bool {
	st := o.standsAs(l.subregion, r)
	for _, other := range o.standing(l.subregion) {
		if st == nil && danger.SameClass(other.rule.Threshold, r.Threshold) {
			st = &other
		}
	}
	if st == nil || l.present < st.open.Events[0].Judged() {
		return false
	}
	ev := o.raising(l, st.rule, false)
	ev.Measure.Hold = st.last.Measure.Hold
	o.recordAsking(l.subregion, ev, asks)
	return true
}

// recordAsking records a Raise, with its asks if it has any.
func (o *dangerMonitor) recordAsking(s int, ev *alarm.Event, asks []danger.Ask) {
	ev.Measure.Speaks = len(asks) > 0
	for _, a := range asks {
		ev.Asks, ev.KM, ev.Round = asks, ev.KM.Join(a.KM), o.logOf(s).NextRound()
	}
	o.record(s, ev)
}

// evidence keeps the readings that one look at a subregion has needed, since its rules and windows need the same ones many times.
type evidence struct {
	monitor   *dangerMonitor
	subregion int
	// lock is the process's while it is not held, and otherwise nil.
	lock sync.Locker
	// withExpired adds the readings that came later than the retention.
	withExpired bool
	// kept is by side, from the west, and by kind.
	kept [3][roster.Kinds]struct {
		during   alarm.Span
		readings []danger.Reading
		carried  bool
	}
	silences map[slots]int
	// shown is by side.
	shown [3]shownTimes
}

type slots struct {
	kind   roster.Kind
	during alarm.Span
}

// silent is the ledger's SilentSlots.
func (e *evidence) silent(kind roster.Kind, during alarm.Span) int {
	n, counted := e.silences[slots{kind, during}]
	if !counted {
		if e.silences == nil {
			e.silences = map[slots]int{}
		}
		n = e.monitor.ledger.SilentSlots(e.subregion, kind, during.From, during.To)
		e.silences[slots{kind, during}] = n
	}
	return n
}

func (o *dangerMonitor) evidenceOf(s int) *evidence { return &evidence{monitor: o, subregion: s} }

// locked is for whatever reads more than the ledger, which has a lock of its own.
func (e *evidence) locked(do func()) {
	if e.lock != nil {
		e.lock.Lock()
		defer e.lock.Unlock()
	}
	do()
}

// uncounted is heard for a caller that goes by values and places alone: Among and Stray are not set.
// It reads each time only once, and at least enough for all the windows with some ends.
func (e *evidence) uncounted(side int, kind roster.Kind, during, ends alarm.Span) []danger.Reading {
	o, s, kept := e.monitor, e.subregion+side, &e.kept[side+1][kind]
	if !o.ledger.Covers(s) {
		return nil
	}
	if during.From < kept.during.From || during.To > kept.during.To {
		wanted := during.Join(ends.Widen(danger.Step))
		if !wanted.Overlaps(kept.during) { // with a wrong clock, two times that may be the present can be years apart
			kept.during, kept.readings = alarm.Span{From: wanted.From, To: wanted.From}, nil
		}
		if wanted.From < kept.during.From {
			kept.readings = append(e.inOrder(s, kind, wanted.From, kept.during.From), kept.readings...)
		}
		if later := e.inOrder(s, kind, kept.during.To, wanted.To); kept.readings == nil {
			kept.readings = later
		} else {
			kept.readings = append(kept.readings, later...)
		}
		kept.during = alarm.Span{From: min(wanted.From, kept.during.From), To: max(wanted.To, kept.during.To)}
		kept.carried = slices.ContainsFunc(kept.readings, isCarried)
	}
	after := func(t roster.Time) int {
		i, _ := slices.BinarySearchFunc(kept.readings, t+1, func(h danger.Reading, t roster.Time) int { return cmp.Compare(h.Taken, t) })
		return i
	}
	return kept.readings[after(during.From):after(during.To)]
}

// heard is danger.Case.Heard.
func (e *evidence) heard(side int, kind roster.Kind, during, ends alarm.Span) []danger.Reading {
	o, s, readings := e.monitor, e.subregion+side, e.uncounted(side, kind, during, ends)
	if e.kept[side+1][kind].carried && slices.ContainsFunc(readings, isCarried) {
		readings = slices.Clone(readings)
		var outage ledger.Outage
		e.locked(func() {
			if outage = o.outageBehind(s, readings); o.undisturbed(s, during.From) {
				markStrays(readings)
			}
		})
		o.ledger.CountUnheard(readings, s, kind, during.From, outage)
	}
	return readings
}

// inOrder returns the readings in from < time <= to, oldest first.
func (e *evidence) inOrder(s int, kind roster.Kind, from, to roster.Time) (readings []danger.Reading) {
	if from < to {
		readings = e.monitor.ledger.AppendHeard(nil, s, kind, from, to)
		slices.SortStableFunc(readings, func(a, b danger.Reading) int { return cmp.Compare(a.Taken, b.Taken) })
	}
	if e.withExpired {
		return append(e.monitor.expiredInOrder(s, kind, from, to), readings...)
	}
	return readings
}
