package watch

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/view"
)

// The present window lacks whatever is still on its way. So each period is judged again once its
// readings are due, and again whenever another arrives, on every window that can hold one of them.
// That follows the ledger's dockets and the readings' own dates, so a wrong clock can make an
// alarm late but cannot keep it back.

const (
	// One look at a subregion's backlog covers so long a time. It begins as much earlier again,
	// to know whether a rule was standing.
	reviewAtOnce = 10 * time.Minute
	// All the backlogs share a ration of such looks, so often. It ends with a look
	// that finds a rule met, since that costs more than all the others.
	looksEachRation, rationEvery = 20, 100 * time.Millisecond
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
	// longestWait is the most that a period waits for its first look. It is the default lag: a longer one keeps no flood back.
	longestWait = 18 * time.Second
)

// review is how far the monitor has got with one subregion's backlog.
type review struct {
	// due is the last period whose readings are due, and justDue is set until that has had its look.
	// With a long lag, overdue is the earlier one that the watermark has just passed. It then waits no longer for calm readings.
	due, overdue           roster.Period
	justDue, justOverdue   bool
	ofArrived, ofPostponed passes
	// waiting and postponed are since when those dockets have had old periods, or 0. arrived is when one last came.
	waiting, postponed, arrived roster.Time
	// idle has the postponed periods that are known to add nothing to the alarms. After a restart none is.
	idle map[roster.Period]bool
	// askedLate is when it last asked about a late danger of each level.
	askedLate [3]roster.Time
	// margins are those of the rules with long windows.
	margins []margin
	// expired is since when the queue of expired readings has had any, or 0.
	expired roster.Time
}

// passes gives a docket's recent periods one of their own, so that they wait for no backlog.
type passes struct{ recent, older pass }

// pass goes through a docket from its oldest period to its newest, so that none starves the others.
type pass struct {
	// open is set while it may go on.
	open bool
	// next is where the next look begins, and looks is how many came before it.
	next  roster.Period
	looks int
	// The last pass began and ended then, and earned this rest.
	began, ended roster.Time
	rest         time.Duration
	// covered is when the last pass that has ended began. It took every period that was listed then.
	covered roster.Time
	// followed has the periods that continueLate has taken out of turn.
	followed map[roster.Period]bool
}

// lateAfter is how old a window must be for its alarm to be late.
func (o *dangerMonitor) lateAfter() time.Duration { return o.plan.Lag + o.plan.Period + 10*time.Second }

// judgedUpTo is where the newest window of a look at the past ends. That is the watermark, unless the lag is long.
func (o *dangerMonitor) judgedUpTo(l evaluation) roster.Time {
	return view.WatermarkAt(o.plan, l.present.Add(o.headStart()))
}

// headStart is how long before the watermark a period has its first look.
func (o *dangerMonitor) headStart() time.Duration { return max(0, o.plan.Lag-longestWait) }

// lookBack decides which of a subregion's dockets are ready to be judged. JudgePast does that.
func (o *dangerMonitor) lookBack(l evaluation) {
	o.retry(l)
	s, state := l.subregion, &o.reviews[l.subregion-o.owned.First]
	due := o.plan.PeriodAt(o.judgedUpTo(l)) - 1
	state.due = due
	_, _, state.justDue = o.ledger.Listed(ledger.Arrived, s, due, due)
	state.overdue = o.plan.PeriodAt(view.WatermarkAt(o.plan, l.present)) - 1
	_, _, state.justOverdue = o.ledger.Listed(ledger.Postponed, s, state.overdue, min(state.overdue, due-1))
	readFrom := o.readFrom(s)
	o.relistPartial(s, readFrom)
	_, _, unread := o.ledger.Listed(ledger.Postponed, s, 0, readFrom-1)
	_, _, arrived := o.ledger.Listed(ledger.Arrived, s, 0, due-1)
	_, _, postponed := o.ledger.Listed(ledger.Postponed, s, 0, due)
	state.waiting, state.postponed = sinceWhen(arrived, state.waiting, l.now), sinceWhen(postponed, state.postponed, l.now)
	waited := l.now.Sub(state.waiting)
	ready := arrived && (waited >= recordsLatest || waited >= recordsSoonest && !l.recordsUnread)
	if state.ofArrived.setOpen(ready); ready {
		state.arrived = l.now
	}
	settled := l.clear && !arrived && !unread && l.now.Sub(state.arrived) >= settledAfter
	state.ofPostponed.setOpen(postponed && (settled || l.now.Sub(state.postponed) >= postponeAtMost))
	// While a backlog drains, that docket is never empty. But all that it has was put off since its last pass began.
	if older := &state.ofPostponed.older; !postponed {
		older.followed, state.idle = nil, nil
	} else if !settled && older.looks == 0 && l.now.Sub(older.began).Abs() < postponeAtMost {
		older.open = false
	}
}

func (p *passes) setOpen(open bool) { p.recent.open, p.older.open = open, open }

// JudgePast takes one step at judging late readings, as a budget.Task. It must be run again after WatchDanger, and once for each ration.
func (w *Watcher) JudgePast() (aside func(), more bool) {
	o := &w.danger
	if k := o.looking; k != nil {
		l, may := w.lookingBack(k.subregion)
		if !may {
			return nil, false
		}
		if !o.conclude(k, l) {
			return o.prepare(k, w.host), true
		}
		o.looking = nil
		if o.relistPartial(k.subregion, o.readFrom(k.subregion)); k.met && o.lastWasOlder {
			o.ration = 0
		}
	}
	if o.looking = w.nextLook(); o.looking == nil {
		return nil, false
	}
	return o.prepare(o.looking, w.host), true
}

// lookingBack returns the evaluation for a look at a subregion's past, and whether that may be taken now.
func (w *Watcher) lookingBack(s int) (_ evaluation, may bool) {
	l, judges := w.evaluate(w.layout.Subregion(s))
	if !judges || l.presentOnly || l.checking {
		return l, false
	}
	return w.danger.complete(l), true
}

// nextLook gives the recent periods and the older ones a look in turn, so that neither waits for all of the others.
func (w *Watcher) nextLook() *look {
	o := &w.danger
	if now := w.clock.Steady(); now >= o.rationAt {
		o.ration, o.rationAt = looksEachRation, now-now%steady.Time(rationEvery)+steady.Time(rationEvery)
	}
	for _, older := range []bool{!o.lastWasOlder, o.lastWasOlder} {
		var k *look
		if !older {
			k = w.inTurn(&o.recentTurn, (*review).hasRecent, o.nextRecent)
		} else if o.ration > 0 {
			k = w.inTurn(&o.olderTurn, (*review).hasOlder, o.nextOlder)
		}
		if k != nil {
			if o.lastWasOlder = older; older {
				o.ration--
			}
			return k
		}
	}
	return nil
}

// inTurn goes on round the owned subregions, to the next that has a look to take.
func (w *Watcher) inTurn(turn *int, has func(*review) bool, next func(evaluation, *review) *look) *look {
	for range w.danger.reviews {
		*turn = (*turn + 1) % len(w.danger.reviews)
		state := &w.danger.reviews[*turn]
		if !has(state) {
			continue
		}
		if l, may := w.lookingBack(w.layout.Owned.First + *turn); may {
			if k := next(l, state); k != nil {
				return k
			}
		}
	}
	return nil
}

func (r *review) hasRecent() bool {
	return r.justDue || r.justOverdue || r.ofArrived.recent.open || r.ofPostponed.recent.open
}
func (r *review) hasOlder() bool { return r.ofArrived.older.open || r.ofPostponed.older.open }

func (o *dangerMonitor) firstRecent(due roster.Period) roster.Period {
	return max(0, due-roster.Period(reviewAtOnce/o.plan.Period))
}

func (o *dangerMonitor) nextRecent(l evaluation, state *review) *look {
	if state.justDue {
		state.justDue = false
		return o.beginLook(l, ledger.Arrived, state.due, state.due)
	}
	if state.justOverdue {
		state.justOverdue = false
		return o.beginLook(l, ledger.Postponed, state.overdue, state.overdue)
	}
	if k := o.nextOf(l, ledger.Arrived, &state.ofArrived.recent, o.firstRecent(state.due), state.due); k != nil {
		return k
	}
	return o.nextOf(l, ledger.Postponed, &state.ofPostponed.recent, o.firstRecent(state.due), state.due)
}

func (o *dangerMonitor) nextOlder(l evaluation, state *review) *look {
	last := o.firstRecent(state.due) - 1
	p := &state.ofArrived.older
	draining := p.rest == restLongest && l.now.Sub(p.ended).Abs() < postponeAtMost
	if k := o.nextOf(l, ledger.Arrived, p, 0, last); k != nil || !state.ofPostponed.older.open {
		if k != nil && draining {
			o.putOffShown(k)
		}
		return k
	}
	if k := o.continueLate(l, state, last); k != nil {
		return k
	}
	return o.nextOf(l, ledger.Postponed, &state.ofPostponed.older, 0, last)
}

// putOffShown postpones the trials of a look that can find no graver danger than has been shown for all their time. A backlog
// drains for hours, and keeps adding to all of its periods. After one pass, a flood in it is thus judged anew only every postponeAtMost, and at the end.
func (o *dangerMonitor) putOffShown(k *look) {
	all := len(k.trials)
	k.trials = slices.DeleteFunc(k.trials, func(t trial) bool {
		return o.logOf(k.subregion).StoodThroughout(t.ends, levelOf(t.rule), likeOf(t.rule)) != nil
	})
	if len(k.trials) < all {
		o.postpone(k, false) // they may have a higher peak
	}
}

// continueLate looks at the periods that are listed next to a late danger, if there are any, and puts none off.
// So one spell is followed outwards from where it was found, and its other parts do not ask as new ones.
// It takes a period once for each pass, or a backlog that keeps adding to one flood would keep the others waiting.
func (o *dangerMonitor) continueLate(l evaluation, state *review, due roster.Period) *look {
	s, most, p := l.subregion, roster.Period(reviewAtOnce/o.plan.Period), &state.ofPostponed.older
	if p.followed == nil {
		p.followed = map[roster.Period]bool{}
	}
	for _, e := range o.logOf(s).OfKind(alarm.LateDanger) {
		for _, d := range []ledger.Docket{ledger.Postponed, ledger.Arrived} {
			to := min(due, o.plan.PeriodAt(e.During.To)+most)
			first, _, found := o.ledger.Listed(d, s, max(0, o.plan.PeriodAt(e.During.From)-most), to)
			for found && p.followed[first] {
				first, _, found = o.ledger.Listed(d, s, first+1, to)
			}
			if found {
				_, last, _ := o.ledger.Listed(d, s, first, min(due, first+most))
				for taken := first; found; taken, _, found = o.ledger.Listed(d, s, taken+1, last) {
					p.followed[taken] = true
				}
				o.ledger.Strike(d, s, first, last)
				return o.beginLook(l, ledger.Postponed, first, last)
			}
		}
	}
	return nil
}

// relistPartial has the periods judged again that lacked some segment the last time, and no longer do.
func (o *dangerMonitor) relistPartial(s int, readFrom roster.Period) {
	if o.looking != nil && o.looking.subregion == s {
		return // those of the look are listed there too
	}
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

// nextOf looks at the next periods of a docket, among those from one to due, unless it is resting. They stay listed until then.
func (o *dangerMonitor) nextOf(l evaluation, d ledger.Docket, p *pass, from, due roster.Period) (k *look) {
	if !p.open || l.now.Sub(p.ended).Abs() < p.rest {
		p.open = false
		return nil
	}
	if first, _, found := o.ledger.Listed(d, l.subregion, max(from, p.next), due); found {
		_, last, _ := o.ledger.Listed(d, l.subregion, first, min(due, first+roster.Period(reviewAtOnce/o.plan.Period)))
		if p.next, p.looks = last+1, p.looks+1; p.looks == 1 {
			p.began = l.now
		}
		k = o.beginLook(l, d, first, last)
	}
	if _, _, more := o.ledger.Listed(d, l.subregion, max(from, p.next), due-1); !more {
		covered := l.now
		if p.looks > 0 {
			covered = p.began
		}
		*p = pass{covered: covered, began: p.began, ended: l.now, rest: min(time.Duration(p.looks)*restEach, restLongest)}
	}
	p.open = p.open && k != nil
	return k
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
	if l.present.Sub(spell.Last) <= o.lateAfter() && o.rules.current().Fits(s, r.Threshold) { // it is recent enough to stand
		fresh, then := take(&asks, func(a danger.Ask) bool { return o.onTime(l, a.At) }), l
		// A look that is ahead of the watermark can find minutes of a spell at once, and none of that is late.
		if then.present = spell.First; o.headStart() > 0 && o.onTime(l, spell.First) && log.StoodThroughout(then.window(), levelOf(r), likeOf(r)) == nil {
			o.raise(then, r, take(&fresh, func(a danger.Ask) bool { return a.At <= spell.First }))
		}
		if then.present = spell.Last; len(fresh) > 0 || log.StoodThroughout(then.window(), levelOf(r), likeOf(r)) == nil {
			o.raise(then, r, fresh)
		}
	}
	m := &alarm.Measure{Rule: new(r.Threshold), Stirring: roster.Span{First: s, Last: s}, Peak: o.peakOfSpell(l, e, r, spell)}
	if told := o.toldOf(s, r, spell, asks); told != nil {
		if m.Peak.Beats(told.Peak()) {
			o.record(s, told[0].Amendment(l.date, m))
		}
		return true
	}
	if waits {
		return false
	}
	m.GoesOn = slices.ContainsFunc(log.OfKind(alarm.LateDanger), func(e alarm.Episode) bool {
		return e.Lasted().Overlaps(during) && slices.ContainsFunc(asks, func(a danger.Ask) bool { return a.At > e.AskedAt() })
	})
	places := r.Places(o.plan, s, spell.Worst)
	m.Rate = r.RateAt(o.plan, s, spell.Worst, places...)
	o.reviews[s-o.owned.First].askedLate[levelOf(r)] = l.now
	o.recordAsking(s, &alarm.Event{At: l.date, Step: alarm.Raise, During: during, Measure: m, Finding: alarm.Finding{Kind: alarm.LateDanger,
		Cause: causeOf(r), Name: r.Name, Reason: r.Explain(s, spell.Worst), KM: hull(places), Extent: alarm.DangerExtent(r.Level, m.Peak)}}, asks)
	return true
}

func (o *dangerMonitor) peakOfSpell(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell) *api.Peak {
	return o.peakOf(l, e, r, alarm.Span{From: spell.First.Add(-r.Window()), To: spell.Last})
}

// toldOf returns the alarms that have shown all of a spell and made its asks, or nil.
func (o *dangerMonitor) toldOf(s int, r *danger.Rule, spell *danger.Spell, asks []danger.Ask) alarm.Incident {
	told := o.logOf(s).StoodThroughout(alarm.Span{From: spell.First, To: spell.Last}, levelOf(r), likeOf(r))
	if told == nil || !told.Repeats(asks, o.plan.InForce().Remind) {
		return nil
	}
	return told
}

// BacklogAt returns when late readings of an owned subregion were last waiting to be judged, or 0.
func (w *Watcher) BacklogAt(s int) roster.Time {
	return w.danger.reviews[s-w.layout.Owned.First].arrived
}
