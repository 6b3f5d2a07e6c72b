package control

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/node/alarm"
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
	ofArrived, ofPostponed pass
	// waiting and postponed are since when those dockets have had old periods, or 0. arrived is when one last came.
	waiting, postponed, arrived roster.Time
	// voidFrom is the date of rules that have just turned out void, or 0.
	voidFrom roster.Time
}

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
func (o *dangerMonitor) lookBack(l evaluation) {
	o.retry(l)
	s, state := l.subregion, &o.reviews[l.subregion-o.owned.First]
	due := o.plan.PeriodAt(watermarkAt(o.plan, l.present)) - 1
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
		o.rejudgeNext(l, ledger.Arrived, &state.ofArrived, due)
	}
	if postponed && (l.clear && !arrived && !unread && l.now.Sub(state.arrived) >= settledAfter || l.now.Sub(state.postponed) >= postponeAtMost) {
		o.rejudgeNext(l, ledger.Postponed, &state.ofPostponed, due)
	}
}

// relistPartial has the periods judged again that lacked some segment the last time, and no longer do.
func (o *dangerMonitor) relistPartial(s int, readFrom roster.Period) {
	first, last, found := o.ledger.Listed(ledger.Partial, s, readFrom, roster.MaxPeriods)
	for ; found; first, _, found = o.ledger.Listed(ledger.Partial, s, first+1, last) {
		o.ledger.Strike(ledger.Partial, s, first, first)
		o.ledger.List(ledger.Arrived, s, first, first)
	}
}

// longestWindow returns how far from a reading the others can be with which it is judged.
func (o *dangerMonitor) longestWindow(s int) (longest time.Duration) {
	for _, r := range o.rules.current().In(s) {
		longest = max(longest, r.Window())
	}
	return longest
}

func sinceWhen(holds bool, since, now roster.Time) roster.Time {
	if !holds {
		return 0
	}
	return cmp.Or(since, now)
}

// rejudgeNext takes the next periods of a docket, up to due, unless it is resting. They stay listed until then.
func (o *dangerMonitor) rejudgeNext(l evaluation, d ledger.Docket, p *pass, due roster.Period) {
	if l.now.Sub(p.ended).Abs() < p.rest {
		return
	}
	if first, _, found := o.ledger.Listed(d, l.subregion, p.next, due); found {
		_, last, _ := o.ledger.Listed(d, l.subregion, first, min(due, first+roster.Period(reviewAtOnce/o.plan.Period)))
		p.next, p.looks = last+1, p.looks+1
		o.rejudge(l, d, first, last)
	}
	if _, _, more := o.ledger.Listed(d, l.subregion, p.next, due-1); !more {
		*p = pass{ended: l.now, rest: min(time.Duration(p.looks)*restEach, restLongest)}
	}
}

// rejudge takes periods off a docket, and tries the rules of their time on every window that holds part of them.
func (o *dangerMonitor) rejudge(l evaluation, d ledger.Docket, first, last roster.Period) {
	s, from, until := l.subregion, o.plan.PeriodStart(first)-1, o.plan.PeriodStart(last+1)
	o.ledger.Strike(d, s, first, last)
	if readFrom := o.readFrom(s); first < readFrom {
		o.ledger.List(ledger.Partial, s, first, min(last, readFrom-1))
	}
	watermark := watermarkAt(o.plan, l.present)
	checked := roster.Never
	if l.inStep {
		checked = l.date
	}
	o.rules.during(from, until.Add(danger.MaxOver), checked, func(e *edition, began, from, to roster.Time) {
		rules := slices.Clone(e.In(s))
		// The gravest goes first, and speaks for the others.
		slices.SortStableFunc(rules, func(a, b *danger.Rule) int { return cmp.Compare(levelOf(b), levelOf(a)) })
		for _, r := range rules {
			to := min(to, until.Add(r.Window()))
			if to > watermark {
				// The windows that have yet to end are judged with the next period, even if that stays empty.
				o.ledger.List(ledger.Arrived, s, o.plan.PeriodAt(watermark), o.plan.PeriodAt(watermark))
			}
			if o.rejudgeRule(l, e, began, r, alarm.Span{From: from, To: min(to, watermark)}, d == ledger.Arrived) {
				o.ledger.List(ledger.Postponed, s, first, last)
			}
		}
	})
}

func levelOf(r *danger.Rule) int { return alarm.DangerExtent(r.Level, nil).Level }

// rejudgeRule reports whether a window has been put off, which only a patient look does.
func (o *dangerMonitor) rejudgeRule(l evaluation, e *edition, began roster.Time, r *danger.Rule, ends alarm.Span, patient bool) (putOff bool) {
	if ends.From >= ends.To {
		return false
	}
	from, atLeast := ends.From, 0
	old := l.present.Sub(ends.From) > o.lateAfter()+o.plan.Period
	if old {
		from = max(from.Add(-reviewAtOnce), began)
		if patient {
			atLeast = int(mostlyHeard * danger.Usual(o.plan, l.subregion, r.Measures, r.Window()))
		}
	}
	// Recording an alarm reads the ledger again, so these cannot be in the scratch space.
	o.reviewed = o.ledger.AppendHeard(o.reviewed[:0], l.subregion, r.Measures, from.Add(-r.Window()), ends.To)
	spells, unsure := r.Spells(o.reviewed, from, ends.To, atLeast, func(end roster.Time) danger.Neighbour { return o.neighbour(l.subregion, r, end) })
	for i := range spells {
		if spells[i].Last > ends.From {
			unsure = o.tell(l, e, r, &spells[i]) && atLeast > 0 || unsure
			o.tellSpread(l, e, r, &spells[i])
		}
	}
	// A look at the present follows no such growth while the clock is out of step.
	if old || !l.inStep {
		beyond := o.beyondBorders(l.subregion, e, r, o.reviewed, alarm.Span{From: from.Add(-r.Window()), To: ends.To})
		o.tellUnmetGrowth(l, r, heights{o.reviewed, beyond}.all())
	}
	return unsure
}

func (o *dangerMonitor) judgedAsItCame(l evaluation, spell *danger.Spell) bool {
	return l.present.Sub(spell.First) <= o.lateAfter()+o.plan.Period
}

func (o *dangerMonitor) measureOf(s int, e *edition, r *danger.Rule, spell *danger.Spell) *alarm.Measure {
	h := o.heightsIn(s, e, r, spell)
	return &alarm.Measure{Peak: h.peak(o.plan, s, r), Leaders: leadersOf(r, h.all()), Marks: o.marksOf(r, h.all()),
		Rules: e.number, Stirring: roster.Span{First: s, Last: s}}
}

// tell records what a spell adds to the subregion's alarms. It reports whether readings that are still to come may show it to be a new danger.
func (o *dangerMonitor) tell(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell) (unsure bool) {
	s, log, during := l.subregion, o.logOf(l.subregion), alarm.Span{From: spell.First, To: spell.Last}
	if l.present.Sub(spell.Last) <= o.lateAfter() && e == o.rules.current() &&
		(log.ToldOf(r.Level, likeOf(r), alarm.Span{From: spell.Last, To: spell.Last}) == nil || o.outlastsRestore(s, r, spell)) {
		then := l
		then.present = spell.Last
		o.raise(then, r) // it is recent enough to stand
	}
	m := o.measureOf(s, e, r, spell)
	extent, told := alarm.DangerExtent(r.Level, m.Peak), log.ToldOf(r.Level, likeOf(r), during)
	// An alarm that has stood throughout may be that of an earlier flood, whose end nobody saw.
	anew := false
	if told != nil {
		anew, unsure = o.followsCalm(s, e, r, spell)
		anew = anew || o.outlastsRestore(s, r, spell)
	}
	switch known, grown := told.Peak(), o.growthIn(l, e, r, spell, told); {
	case told == nil || anew || grown != nil || m.Peak.Beats(known) && alarm.MarkedlyHigher(extent.Size, alarm.DangerExtent(r.Level, known).Size):
		places := o.places(s, r, spell.Worst)
		km := hull(places)
		shown, round := log.PlacesTold(levelOf(r), likeOf(r), during)
		if len(shown) > 0 && !anew && grown == nil {
			round = 0 // it asks only if it is graver
		}
		m.SetRate(r.RateAt(o.plan, s, spell.Worst, places...))
		m.Risen = grown.risenTo()
		o.record(s, &alarm.Event{At: l.date, Step: alarm.Raise, Round: round, During: during, Measure: m, Places: several(places), Finding: alarm.Finding{
			Kind: alarm.LateDanger, Cause: r.Name, Reason: r.Explain(s, spell.Worst) + grown.text(r), KM: km, Extent: extent}})
	case m.Peak.Beats(known):
		m.Marks = nil
		o.record(s, told[0].Amendment(l.date, m))
	}
	return unsure
}
