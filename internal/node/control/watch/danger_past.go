package watch

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/control/view"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/roster"
)

// The present window lacks whatever is still on its way. So each period is judged again once its
// readings are due, and again whenever another arrives, on every window that can hold one of them.
// That follows the ledger's dockets and the readings' own dates, so a wrong clock can make an
// alarm late but cannot keep it back.

const (
	// One look at a subregion's backlog covers so long a time. It begins as much earlier again,
	// to know whether a rule was standing.
	reviewAtOnce = 10 * time.Minute
	// In a second, so many subregions get a ration of such looks at each docket. A ration
	// ends with a look that finds a rule met, since that costs more than all the others.
	rationsEachTurn, looksEachRation = 10, 10
	// After a pass through a docket, it rests so long for each look that it took, and at most restLongest.
	// Readings that trickle in are then judged many at a time, and the work does not grow with their number.
	restEach, restLongest = 10 * time.Second, 30 * time.Second
	// A backlog waits so long for the records of other replicas, which may have raised its alarms.
	// The longer wait holds while a holder says that there are more of them.
	recordsSoonest, recordsLatest = 3 * time.Second, 15 * time.Second
	// A window that is met only for want of calm readings waits until the backlog
	// has stopped for settledAfter, but no longer than postponeAtMost.
	settledAfter, postponeAtMost = 30 * time.Second, 5 * time.Minute
	// mostlyHeard is the share of its usual readings with which a window need not wait.
	mostlyHeard = 0.9
)

// review is how far the monitor has got with one subregion's backlog.
type review struct {
	ofArrived, ofPostponed passes
	// waiting and postponed are since when those dockets have had old periods, or 0. arrived is when one last came.
	waiting, postponed, arrived roster.Time
	// askedLate is when it last asked about a late danger of each level.
	askedLate [3]roster.Time
}

// passes gives a docket's recent periods one of their own, so that they wait for no backlog.
type passes struct{ recent, older pass }

// pass goes through a docket from its oldest period to its newest, so that none starves the others.
type pass struct {
	// next is where the next look begins, and looks is how many came before it.
	next  roster.Period
	looks int
	// The last pass ended at ended, and earned this rest.
	ended roster.Time
	rest  time.Duration
}

// lateAfter is how old a window must be for its alarm to be late.
func (o *dangerMonitor) lateAfter() time.Duration { return o.plan.Lag + o.plan.Period + 10*time.Second }

// lookBack judges the periods that have just come due, and some of any older ones.
func (o *dangerMonitor) lookBack(l evaluation, turn int) {
	o.retry(l)
	s, state := l.subregion, &o.reviews[l.subregion-o.owned.First]
	due := o.plan.PeriodAt(view.WatermarkAt(o.plan, l.present)) - 1
	if first, last, found := o.ledger.Listed(ledger.Arrived, s, due, due); found {
		o.rejudge(l, ledger.Arrived, first, last)
	}
	readFrom := o.readFrom(s)
	o.relistPartial(s, readFrom)
	_, _, unread := o.ledger.Listed(ledger.Postponed, s, 0, readFrom-1)
	_, _, arrived := o.ledger.Listed(ledger.Arrived, s, 0, due-1)
	_, _, postponed := o.ledger.Listed(ledger.Postponed, s, 0, due)
	state.waiting, state.postponed = sinceWhen(arrived, state.waiting, l.now), sinceWhen(postponed, state.postponed, l.now)
	if waited := l.now.Sub(state.waiting); arrived && (waited >= recordsLatest || waited >= recordsSoonest && !l.recordsUnread) {
		state.arrived = l.now
		o.work(l, ledger.Arrived, &state.ofArrived, due, turn)
	}
	if postponed && (l.clear && !arrived && !unread && l.now.Sub(state.arrived) >= settledAfter || l.now.Sub(state.postponed) >= postponeAtMost) {
		o.work(l, ledger.Postponed, &state.ofPostponed, due, turn)
	}
}

// work takes one turn's looks at a docket.
func (o *dangerMonitor) work(l evaluation, d ledger.Docket, p *passes, due roster.Period, turn int) {
	recent := max(0, due-roster.Period(reviewAtOnce/o.plan.Period))
	o.rejudgeNext(l, d, &p.recent, recent, due)
	if !o.rationed(l.subregion, turn) || d == ledger.Postponed && o.continueLate(l, recent-1) {
		return
	}
	for range looksEachRation {
		if o.rejudgeNext(l, d, &p.older, 0, recent-1) {
			return
		}
	}
}

// rationed reports whether it is a subregion's turn, among those that have a backlog.
func (o *dangerMonitor) rationed(s, turn int) bool {
	before, all := 0, 0
	for i, state := range o.reviews {
		if i == s-o.owned.First {
			before = all
		}
		if state.waiting != 0 || state.postponed != 0 {
			all++
		}
	}
	return (turn+before)%((all+rationsEachTurn-1)/rationsEachTurn) == 0
}

// continueLate judges the periods that are listed next to a late danger, if there are any, and puts none off.
// So one spell is followed outwards from where it was found, and its other parts do not ask as new ones.
func (o *dangerMonitor) continueLate(l evaluation, due roster.Period) bool {
	s, most := l.subregion, roster.Period(reviewAtOnce/o.plan.Period)
	for _, e := range o.logOf(s).OfKind(alarm.LateDanger) {
		for _, d := range []ledger.Docket{ledger.Postponed, ledger.Arrived} {
			if first, _, found := o.ledger.Listed(d, s, max(0, o.plan.PeriodAt(e.During.From)-most), min(due, o.plan.PeriodAt(e.During.To)+most)); found {
				_, last, _ := o.ledger.Listed(d, s, first, min(due, first+most))
				o.ledger.Strike(d, s, first, last)
				o.rejudge(l, ledger.Postponed, first, last)
				return true
			}
		}
	}
	return false
}

// relistPartial has the periods judged again that lacked some segment the last time, and no longer do.
func (o *dangerMonitor) relistPartial(s int, readFrom roster.Period) {
	first, last, found := o.ledger.Listed(ledger.Partial, s, readFrom, roster.MaxPeriods)
	for ; found; first, _, found = o.ledger.Listed(ledger.Partial, s, first+1, last) {
		o.ledger.Strike(ledger.Partial, s, first, first)
		o.ledger.List(ledger.Arrived, s, first, first)
	}
}

func sinceWhen(holds bool, since, now roster.Time) roster.Time {
	if !holds {
		return 0
	}
	return cmp.Or(since, now)
}

// rejudgeNext takes the next periods of a docket, among those from one to due, unless it is resting. They stay listed until then.
func (o *dangerMonitor) rejudgeNext(l evaluation, d ledger.Docket, p *pass, from, due roster.Period) (met bool) {
	if l.now.Sub(p.ended).Abs() < p.rest {
		return false
	}
	if first, _, found := o.ledger.Listed(d, l.subregion, max(from, p.next), due); found {
		_, last, _ := o.ledger.Listed(d, l.subregion, first, min(due, first+roster.Period(reviewAtOnce/o.plan.Period)))
		p.next, p.looks = last+1, p.looks+1
		met = o.rejudge(l, d, first, last)
	}
	if _, _, more := o.ledger.Listed(d, l.subregion, max(from, p.next), due-1); !more {
		*p = pass{ended: l.now, rest: min(time.Duration(p.looks)*restEach, restLongest)}
	}
	return met
}

// rejudge takes periods off a docket, and tries the rules of their time on every window that holds part of them. It reports whether any was met.
func (o *dangerMonitor) rejudge(l evaluation, d ledger.Docket, first, last roster.Period) (met bool) {
	s, from, until := l.subregion, o.plan.PeriodStart(first)-1, o.plan.PeriodStart(last+1)
	o.ledger.Strike(d, s, first, last)
	if readFrom := o.readFrom(s); first < readFrom {
		o.ledger.List(ledger.Partial, s, first, min(last, readFrom-1))
	}
	watermark := view.WatermarkAt(o.plan, l.present)
	checked := roster.Never
	if l.inStep {
		checked = l.date
	}
	l.seen = o.evidenceOf(s) // or each look would read all that those before it did
	look := &retrospect{evaluation: l, patient: d == ledger.Arrived, askedLate: o.reviews[s-o.owned.First].askedLate}
	o.rules.during(from, until.Add(danger.MaxOver), checked, func(e *edition, began, from, to roster.Time) {
		for _, r := range gravestFirst(e.In(s)) {
			to := min(to, until.Add(r.Window()))
			if to > watermark {
				// The windows that have yet to end are judged with the next period, even if that stays empty.
				o.ledger.List(ledger.Arrived, s, o.plan.PeriodAt(watermark), o.plan.PeriodAt(watermark))
			}
			if o.rejudgeRule(look, e, began, r, alarm.Span{From: from, To: min(to, watermark)}) {
				o.ledger.List(ledger.Postponed, s, first, last)
			}
		}
	})
	return look.met
}

// retrospect is one look at the past.
type retrospect struct {
	evaluation
	// patient says that it may put windows off until the backlog has settled. askedLate is the review's, as the look began.
	patient   bool
	askedLate [3]roster.Time
	met       bool
}

// rejudgeRule reports whether a window has been put off.
func (o *dangerMonitor) rejudgeRule(l *retrospect, e *edition, began roster.Time, r *danger.Rule, ends alarm.Span) (putOff bool) {
	if ends.From >= ends.To {
		return false
	}
	s, from := l.subregion, ends.From
	old := !o.onTime(l.evaluation, ends.From)
	if old {
		from = max(from.Add(-reviewAtOnce), began)
	}
	c := o.caseOf(l.evaluation, e, r, alarm.Span{From: from, To: ends.To})
	if old && l.patient {
		c.AtLeast = int(mostlyHeard * danger.Usual(o.plan, s, r.Measures, r.Window()))
	}
	spells, unsure := r.Spells(c.Heard(0, from.Add(-r.Window()), ends.To), from, ends.To, c.AtLeast, c.Beside(r))
	for _, spell := range spells {
		c.Stood, l.met = append(c.Stood, alarm.Span{From: spell.First, To: spell.Last}), true
	}
	asks, doubt := r.Uncovered(c, ends.From, ends.To)
	// A backlog can come in pieces, each of which would ask. Once one has, the others wait until they can be seen together.
	waits := l.patient && l.present.Sub(ends.To) > reviewAtOnce &&
		slices.ContainsFunc(l.askedLate[levelOf(r):], func(t roster.Time) bool { return l.now.Sub(t).Abs() < postponeAtMost })
	for i := range spells {
		spell := &spells[i]
		own := take(&asks, func(a danger.Ask) bool { return spell.First <= a.At && a.At <= spell.Last })
		if spell.Last > ends.From && !o.tell(l.evaluation, e, r, spell, own, waits) {
			putOff = true
		}
	}
	// What is left is growth while the rule stood and was not met.
	for _, a := range asks {
		then := l.evaluation
		if then.present = a.At; !o.raiseUnmet(then, r, []danger.Ask{a}) {
			o.tell(l.evaluation, e, r, &danger.Spell{First: a.At, Last: a.At, Worst: c.Heard(0, a.At.Add(-r.Window()), a.At)}, []danger.Ask{a}, false)
		}
	}
	return putOff || unsure || doubt
}

// take moves some asks out of a list.
func take(asks *[]danger.Ask, which func(danger.Ask) bool) (taken []danger.Ask) {
	for _, a := range *asks {
		if which(a) {
			taken = append(taken, a)
		}
	}
	*asks = slices.DeleteFunc(*asks, which)
	return taken
}

func (o *dangerMonitor) onTime(l evaluation, t roster.Time) bool {
	return l.present.Sub(t) <= o.lateAfter()+o.plan.Period
}

// tell records a spell's asks, and whatever else it adds to the subregion's alarms. It reports false if a late one has to wait.
func (o *dangerMonitor) tell(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell, asks []danger.Ask, waits bool) bool {
	s, log, during := l.subregion, o.logOf(l.subregion), alarm.Span{From: spell.First, To: spell.Last}
	if l.present.Sub(spell.Last) <= o.lateAfter() && hasRule(o.rules.current().In(s), r) { // it is recent enough to stand
		fresh, then := take(&asks, func(a danger.Ask) bool { return o.onTime(l, a.At) }), l
		if then.present = spell.Last; fresh != nil || log.StoodThroughout(then.window(), levelOf(r), likeOf(r)) == nil {
			o.raise(then, r, fresh)
		}
	}
	m := &alarm.Measure{Rule: new(r.Threshold), Stirring: roster.Span{First: s, Last: s},
		Peak: o.peakOf(l, e, r, alarm.Span{From: spell.First.Add(-r.Window()), To: spell.Last})}
	if told := log.StoodThroughout(during, levelOf(r), likeOf(r)); told != nil && len(asks) == 0 {
		if m.Peak.Beats(told.Peak()) {
			o.record(s, told[0].Amendment(l.date, m))
		}
		return true
	}
	if waits {
		return false
	}
	places := r.Places(o.plan, s, spell.Worst)
	m.Rate = r.RateAt(o.plan, s, spell.Worst, places...)
	o.reviews[s-o.owned.First].askedLate[levelOf(r)] = l.now
	o.recordAsking(s, &alarm.Event{At: l.date, Step: alarm.Raise, During: during, Measure: m, Finding: alarm.Finding{Kind: alarm.LateDanger,
		Cause: causeOf(r), Name: r.Name, Reason: r.Explain(s, spell.Worst), KM: hull(places), Extent: alarm.DangerExtent(r.Level, m.Peak)}}, asks)
	return true
}

// BacklogAt returns when late readings of an owned subregion were last waiting to be judged, or 0.
func (w *Watcher) BacklogAt(s int) roster.Time {
	return w.danger.reviews[s-w.layout.Owned.First].arrived
}
