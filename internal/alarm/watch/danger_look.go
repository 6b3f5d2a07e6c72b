package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// A reading that arrives during a look lists its period again. Until the look is over, its periods are on the docket
// of those that were judged in part, so that neither a restart nor a segment takes them for judged.

// look is one look at some of a subregion's past periods.
type look struct {
	evaluation
	first, last roster.Period
	// readFrom is the host's, as the look began.
	readFrom roster.Period
	// patient says that it may put windows off until the backlog has settled. askedLate is the review's, as the look began.
	patient   bool
	askedLate [3]roster.Time
	// recent says that its periods are among those that the present is judged with.
	recent bool
	// pass is the one that it is a part of, or nil.
	pass *pass
	// trials are in the order in which they are tried. The judge leaves them as they are, and sets only the outcome.
	trials  []trial
	outcome *outcome
}

// outcome is what a look has found, besides events.
type outcome struct {
	// met says that a rule was, and news that the alarms did not have all of that.
	met, news bool
	// putOff says that some window must be judged again, and idle that none of those can add to the alarms.
	putOff, idle bool
}

// waits reports whether a late danger that a trial finds is put off. A backlog can come in pieces,
// each of which would ask. Once one has, the others wait until they can be seen together.
func (k *look) waits(t *trial) bool {
	return k.patient && k.present.Sub(t.ends.To) > reviewAtOnce &&
		slices.ContainsFunc(k.askedLate[levelOf(t.rule):], func(asked roster.Time) bool { return k.now.Sub(asked).Abs() < postponeAtMost })
}

// beginLook takes periods off a docket, to try the rules of their time on every window that holds part of them.
func (o *dangerMonitor) beginLook(l evaluation, d ledger.Docket, first, last roster.Period) *look {
	s, from, until := l.subregion, o.plan.PeriodStart(first)-1, o.plan.PeriodStart(last+1)
	o.ledger.Strike(d, s, first, last)
	o.ledger.List(ledger.Partial, s, first, last)
	latest := o.judgedUpTo(l)
	k := &look{evaluation: l, first: first, last: last, readFrom: o.readFrom(s), patient: d == ledger.Arrived, askedLate: o.reviews[s-o.owned.First].askedLate}
	k.recent = first >= o.firstRecent(o.plan.PeriodAt(latest)-1)
	addTrials := func(e *edition, inService [roster.Kinds]int, began, from, to roster.Time) {
		for _, r := range gravestFirst(e.For(o.plan, s, inService)) {
			to := min(to, until.Add(r.Window()))
			if to > latest {
				// The windows that have yet to end are judged with the next period, even if that stays empty.
				o.ledger.List(ledger.Arrived, s, o.plan.PeriodAt(latest), o.plan.PeriodAt(latest))
			}
			if ends := (alarm.Span{From: from, To: min(to, latest)}); ends.From < ends.To {
				t := trial{rule: r, scale: r.ScaleOf(o.plan, e.In(s)), ends: ends, from: from}
				if !o.onTime(l, from.Add(-o.headStart())) {
					if t.from = max(from.Add(-reviewAtOnce), began); k.patient {
						t.atLeast = int(mostlyHeard * observed.UsualOf(o.plan, o.census.in(s, until).Usual[r.Measures], r.Window()))
					}
				}
				// The last few readings of a window that has mostly expired can meet any share. The first whole one holds them too.
				if whole := o.plan.PeriodStart(o.ledger.Floor()).Add(r.Window()) - 1; o.ledger.Floor() > 0 && r.Share > 0 && whole < ends.To {
					t.from, t.ends.From = max(t.from, whole), max(ends.From, whole)
				}
				// So can those of one that has mostly been skipped. Its periods stay listed as partial, and are judged once they are whole.
				if skipped := o.skippedUntil(s); skipped != 0 {
					whole := skipped.Add(r.Window())
					t.from, t.ends.From = max(t.from, whole), max(t.ends.From, whole)
				}
				if t.ends.From < t.ends.To {
					k.trials = append(k.trials, t)
				}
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

// endLook is for one whose findings have been filed.
func (o *dangerMonitor) endLook(k *look) {
	if k.outcome.putOff {
		o.postpone(k, k.outcome.idle)
	}
	if whole := max(k.first, k.readFrom); whole <= k.last {
		o.ledger.Strike(ledger.Partial, k.subregion, whole, k.last)
	}
	if k.recent {
		o.restInFlood(k)
	}
	o.looking = nil
	if o.relistPartial(k.subregion, o.readFrom(k.subregion)); k.outcome.met && o.lastWasOlder {
		o.ration = 0
	}
}

// restInFlood bounds what late readings cost where they only confirm an alarm. In an overload they never stop coming, and a look
// through a flood is dear. So the more such subregions there are, the longer each rests. Its present is judged meanwhile,
// and so is each period as it falls due. Older ones wait only where the alarm can get no graver.
func (o *dangerMonitor) restInFlood(k *look) {
	state, open := o.reviewOf(k.subregion), o.logOf(k.subregion).Latest(api.Danger)
	state.confirms, state.dueRests = k.outcome.met && !k.outcome.news && open != nil, 0
	if !state.confirms {
		return
	}
	for i := range o.reviews {
		if o.reviews[i].confirms {
			state.dueRests = min(state.dueRests+restEachFlood, restInFloodAtMost)
		}
	}
	if k.pass != nil && !slices.ContainsFunc(k.trials, func(t trial) bool { return levelOf(t.rule) > open.DangerLevel() }) {
		k.pass.rest = max(k.pass.rest, state.dueRests)
	}
}
