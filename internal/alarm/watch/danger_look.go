package watch

import (
	"slices"
	"sync"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

// A look at ten minutes of a flood takes tens of milliseconds. So it is prepared under the process's lock, its rules are
// tried without that, and what they have found is recorded under it again. If the alarms have changed meanwhile, they are tried anew.
//
// A reading that arrives meanwhile lists its period again. Until the look is over, its periods are on the docket
// of those that were judged in part, so that neither a restart nor a segment takes them for judged.

// triesAside is how often a rule is tried without the lock. After that nothing can overtake it.
const triesAside = 3

// look is one look at some of a subregion's past periods.
type look struct {
	evaluation
	first, last roster.Period
	// readFrom is the host's, as the look began.
	readFrom roster.Period
	// patient says that it may put windows off until the backlog has settled. askedLate is the review's, as the look began.
	patient   bool
	askedLate [3]roster.Time
	// trials are those that are yet to be concluded, in order. They rest on so many events.
	trials []trial
	events int
	met    bool
}

// trial holds one rule against the windows with some ends.
type trial struct {
	edition edition
	rule    *danger.Rule
	ends    alarm.Span
	tries   int

	// from is where it begins, to know whether the rule was standing. It is earlier than the ends if they are old.
	from    roster.Time
	atLeast int
	given   danger.Case

	spells []danger.Spell
	asks   []danger.Ask
	// thin and unsure say that the spells and the asks have had to leave a window out.
	thin, unsure bool
	hasSpells    bool
	// unwaited is then the same trial with none left out, as it will be once they have waited.
	unwaited *trial
}

// beginLook takes periods off a docket, to try the rules of their time on every window that holds part of them.
func (o *dangerMonitor) beginLook(l evaluation, d ledger.Docket, first, last roster.Period) *look {
	s, from, until := l.subregion, o.plan.PeriodStart(first)-1, o.plan.PeriodStart(last+1)
	o.ledger.Strike(d, s, first, last)
	o.ledger.List(ledger.Partial, s, first, last)
	latest := o.judgedUpTo(l)
	k := &look{evaluation: l, first: first, last: last, readFrom: o.readFrom(s), patient: d == ledger.Arrived, askedLate: o.reviews[s-o.owned.First].askedLate}
	addTrials := func(e *edition, inService [roster.Kinds]int, began, from, to roster.Time) {
		for _, r := range gravestFirst(e.For(o.plan, s, inService)) {
			to := min(to, until.Add(r.Window()))
			if to > latest {
				// The windows that have yet to end are judged with the next period, even if that stays empty.
				o.ledger.List(ledger.Arrived, s, o.plan.PeriodAt(latest), o.plan.PeriodAt(latest))
			}
			if ends := (alarm.Span{From: from, To: min(to, latest)}); ends.From < ends.To {
				t := trial{edition: *e, rule: r, ends: ends, from: from}
				if !o.onTime(l, from.Add(-o.headStart())) {
					if t.from = max(from.Add(-reviewAtOnce), began); k.patient {
						t.atLeast = int(mostlyHeard * danger.UsualOf(o.plan, o.census.in(s, until).Usual[r.Measures], r.Window()))
					}
				}
				// The last few readings of a window that has mostly expired can meet any share. The first whole one holds them too.
				if whole := o.plan.PeriodStart(o.ledger.Floor()).Add(r.Window()) - 1; o.ledger.Floor() > 0 && r.Share > 0 && whole < ends.To {
					t.from, t.ends.From = max(t.from, whole), max(ends.From, whole)
				}
				k.trials = append(k.trials, t)
			}
		}
	}
	o.rules.during(from, until.Add(danger.MaxOver), l.checked(), func(e *edition, began, from, to roster.Time) {
		// Each window has the counts of its own time, whoever was enrolled or retired before or after.
		spells := o.census.spells(s, min(from, until), min(to, until))
		spells[len(spells)-1].until = to
		for _, spell := range spells {
			addTrials(e, spell.fewest, began, from, spell.until)
			from = spell.until
		}
	})
	return k
}

// eventsAround counts those of a subregion and its owned neighbours. Until the process restarts, that only rises.
func (o *dangerMonitor) eventsAround(s int) (count int) {
	for near := max(s-1, o.owned.First); near <= min(s+1, o.owned.Last); near++ {
		count += len(o.logOf(near).Events())
	}
	return count
}

// prepare gives the trials the alarms as they are. What it returns tries them, and must be called without the lock.
func (o *dangerMonitor) prepare(k *look, lock sync.Locker) (try func()) {
	k.events = o.eventsAround(k.subregion)
	clear(k.seen.shown[:])
	for i := range k.trials {
		o.brief(k, &k.trials[i])
	}
	return func() {
		k.seen.lock = lock
		for i := range k.trials {
			k.trials[i].try()
		}
		k.seen.lock = nil
	}
}

func (o *dangerMonitor) brief(k *look, t *trial) {
	t.given = o.caseOf(k.evaluation, &t.edition, t.rule, alarm.Span{From: t.from, To: t.ends.To})
	t.given.AtLeast = t.atLeast
}

// try finds the spells only once, since they owe nothing to the alarms.
func (t *trial) try() {
	r, c := t.rule, &t.given
	whole := trial{rule: r, ends: t.ends, from: t.from, given: *c}
	whole.given.AtLeast, whole.given.Stood = 0, slices.Clone(c.Stood)
	if !t.hasSpells {
		t.spells, t.thin = r.Spells(c.Heard(0, t.from.Add(-r.Window()), t.ends.To), t.from, t.ends.To, c.AtLeast, c.Beside(r))
		t.hasSpells = true
	}
	for _, spell := range t.spells {
		c.Stood = append(c.Stood, alarm.Span{From: spell.First, To: spell.Last})
	}
	t.asks, t.unsure = r.Uncovered(*c, t.ends.From, t.ends.To)
	if t.unwaited = nil; c.AtLeast > 0 && (t.thin || t.unsure) {
		whole.try()
		t.unwaited = &whole
	}
}

// conclude records what the trials have found, for as long as the alarms are those that they were given. It reports whether the look is over.
func (o *dangerMonitor) conclude(k *look, now evaluation) (over bool) {
	now.seen = k.seen
	for k.evaluation = now; len(k.trials) > 0; k.trials = k.trials[1:] {
		t := &k.trials[0]
		if k.events != o.eventsAround(k.subregion) {
			if t.tries++; t.tries < triesAside {
				return false
			}
			o.brief(k, t)
			t.try()
		}
		if waits := o.tellFindings(k, t); waits || t.thin || t.unsure {
			o.postpone(k, !waits && o.addsNothing(k, t))
		}
	}
	if whole := max(k.first, k.readFrom); whole <= k.last {
		o.ledger.Strike(ledger.Partial, k.subregion, whole, k.last)
	}
	return true
}

// tellFindings reports whether one has been put off.
func (o *dangerMonitor) tellFindings(k *look, t *trial) (putOff bool) {
	e, r := &t.edition, t.rule
	k.met = k.met || len(t.spells) > 0
	// A backlog can come in pieces, each of which would ask. Once one has, the others wait until they can be seen together.
	waits := k.patient && k.present.Sub(t.ends.To) > reviewAtOnce &&
		slices.ContainsFunc(k.askedLate[levelOf(r):], func(asked roster.Time) bool { return k.now.Sub(asked).Abs() < postponeAtMost })
	for i := range t.spells {
		spell := &t.spells[i]
		own := take(&t.asks, func(a danger.Ask) bool { return spell.First <= a.At && a.At <= spell.Last })
		if spell.Last > t.ends.From && !o.tell(k.evaluation, e, r, spell, own, waits) {
			putOff = true
		}
	}
	// What is left is growth while the rule stood and was not met.
	for _, a := range t.asks {
		then := k.evaluation
		if then.present = a.At; !o.raiseUnmet(then, r, []danger.Ask{a}) {
			at := r.DateOfGrowth(t.given, a)
			o.tell(k.evaluation, e, r, &danger.Spell{First: at, Last: at, Worst: t.given.Heard(0, at.Add(-r.Window()), at)}, []danger.Ask{a}, false)
		}
	}
	return putOff
}
