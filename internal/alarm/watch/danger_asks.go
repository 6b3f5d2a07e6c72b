package watch

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// Package danger decides whether to ask. This gives it the readings and the earlier asks, and records what it returns.

// caseOf returns what a rule of some edition is tried on, for the windows that end in some time.
func (j *dangerJudge) caseOf(l evaluation, e *edition, r *danger.Rule, ends alarm.Span) danger.Case {
	s, log := l.subregion, j.logOf(l.subregion)
	c := danger.Case{Plan: j.plan, Subregion: s, Tallies: l.seen.Tallies, Rules: j.census.rulesIn(e, s, ends.To), Remind: j.plan.InForce().Remind, Restored: j.restoredBefore(ends.To), Asks: log.DangerAsks(ends.Around(j.plan.InForce().Remind))}
	c.OutOfService = j.plan.SensorsOf(s, r.Measures) - j.census.in(s, ends.To).Usual[r.Measures]
	c.Stood = log.Stood(ends, func(ev *alarm.Event) bool { return j.follows(s, c.Rules, r, ev) })
	c.Heard = func(side int, from, to roster.Time) []danger.Reading {
		return l.seen.Window(s+side, r.Measures, from, to)
	}
	c.Beyond = func(from, to roster.Time) (all []danger.Reading) {
		for _, b := range j.beyondBorders(l, c.Rules, r, alarm.Span{From: from, To: to}, ends) {
			all = append(all, b.readings...)
		}
		return all
	}
	return c
}

// uncoveredNow returns a rule's asks for the present.
func (j *dangerJudge) uncoveredNow(l evaluation, r *danger.Rule) []danger.Ask {
	c, gathers := j.caseOf(l, j.rules.current(), r, l.window()), j.gathersReminders(l)
	if gathers {
		c.Remind /= 2
	}
	asks, _ := r.Uncovered(c, l.present-1, l.present)
	if asks != nil && l.seen.catchUp(l.now) {
		asks, _ = r.Uncovered(c, l.present-1, l.present)
	}
	if !gathers && asks != nil && asks[0].Reminder {
		j.remindedAt = l.now
	}
	return asks
}

// gathersReminders reports whether one has just fallen due. Those that are half way to it then go with
// it. Otherwise a flood that reached its subregions one by one would go on reminding for each in turn.
func (j *dangerJudge) gathersReminders(l evaluation) bool {
	return l.now.Sub(j.remindedAt).Abs() <= alarm.Gather
}

// raiseUnmet records growth under a rule that is not met, and reports whether anything stands that it can be of.
// That rule may have been edited since, and what stands must not change.
func (j *dangerJudge) raiseUnmet(l evaluation, r *danger.Rule, asks []danger.Ask) bool {
	st := j.standsAs(l.subregion, r)
	for _, other := range j.standing(l.subregion) {
		if st == nil && danger.SameClass(other.rule.Threshold, r.Threshold) {
			st = &other
		}
	}
	if st == nil || l.present < st.open.Events[0].Judged() {
		return false
	}
	ev := j.raising(l, st.rule, false)
	ev.Measure.Hold = st.last.Measure.Hold
	j.recordAsking(l.subregion, ev, asks)
	return true
}

// recordAsking records a Raise, with its asks if it has any.
func (j *dangerJudge) recordAsking(s int, ev *alarm.Event, asks []danger.Ask) {
	ev.Measure.Speaks = len(asks) > 0
	for _, a := range asks {
		ev.Asks, ev.KM, ev.Round = asks, ev.KM.Join(a.KM), j.logOf(s).NextRound()
	}
	j.record(s, ev)
}

// evidence is the readings for one look at a subregion, and what its rules have each needed of them.
type evidence struct {
	*danger.Tallies
	judge     *dangerJudge
	subregion int
	// caughtUp says that even the oldest readings are as the ledger has them.
	caughtUp bool
	silences map[slots]int
	peaks    map[peakKey]*api.Peak
	// shown is by side, from the west.
	shown [3]shownTimes
}

// catchUp is for a look that is about to ask. Late readings may show that to be needless, so it
// brings all up to date, and reports false if it had already. No readings from before are good afterwards.
func (e *evidence) catchUp(now roster.Time) bool {
	if e.caughtUp {
		return false
	}
	e.Begin(now, 0)
	e.caughtUp = true
	return true
}

// read returns a subregion's readings for a rule, in a window that ends at a given time.
func (e *evidence) read(s int, r *danger.Rule, window time.Duration, end roster.Time) []danger.Reading {
	return e.Window(s, r.Measures, end.Add(-window), end)
}

// uncounted is for a caller that goes by values and places alone. A side of 0 is the subregion's own.
func (e *evidence) uncounted(side int, kind roster.Kind, during alarm.Span) []danger.Reading {
	return e.Readings(e.subregion+side, kind, during.From, during.To)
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
		n = e.judge.ledger.SilentSlots(e.subregion, kind, during.From, during.To)
		e.silences[slots{kind, during}] = n
	}
	return n
}
