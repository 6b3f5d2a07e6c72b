package watch

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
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
	// Where late readings only confirm an alarm, a subregion rests so long for each such subregion.
	// The longest rest is less than the minute for which an export waits.
	restEachFlood, restInFloodAtMost = 500 * time.Millisecond, 45 * time.Second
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
	// confirms says that its last look at recent periods found a rule met, and nothing that its alarm had not shown.
	confirms bool
	// The period that is due last had a look at dueLookAt, and has no other for dueRests. lookedDue is that period.
	lookedDue roster.Period
	dueLookAt roster.Time
	dueRests  time.Duration
	// overtaken is how often in a row its findings have been dropped.
	overtaken int
	// expired is since when the queue of expired readings has had any, or 0.
	expired roster.Time
	// expiredDue says that a stretch of it is to be judged in the next round.
	expiredDue bool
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

// lookBack decides which of a subregion's dockets are ready to be judged. JudgeDanger does that.
func (o *dangerMonitor) lookBack(l evaluation) {
	o.retry(l)
	s, state := l.subregion, &o.reviews[l.subregion-o.owned.First]
	due := o.plan.PeriodAt(o.judgedUpTo(l)) - 1
	state.due = due
	_, _, state.justDue = o.ledger.Listed(ledger.Arrived, s, due, due)
	if due == state.lookedDue && l.now.Sub(state.dueLookAt).Abs() < state.dueRests {
		state.justDue = false
	}
	state.overdue = o.plan.PeriodAt(o.plan.WatermarkAt(l.present)) - 1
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

// lookOfRound returns the look that was overtaken in the last round, or else the next. It returns nil if there is none, or it may not be taken now.
func (w *Watcher) lookOfRound() *look {
	o := &w.danger
	if o.looking == nil {
		o.looking = w.nextLook()
		return o.looking
	}
	l, may := w.lookingBack(o.looking.subregion)
	if !may {
		return nil
	}
	o.looking.evaluation = l
	return o.looking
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
		state.justDue, state.lookedDue, state.dueLookAt = false, state.due, l.now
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
		k.pass = p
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

// BacklogAt returns when late readings of an owned subregion were last waiting to be judged, or 0.
func (w *Watcher) BacklogAt(s int) roster.Time {
	return w.danger.reviews[s-w.layout.Owned.First].arrived
}
