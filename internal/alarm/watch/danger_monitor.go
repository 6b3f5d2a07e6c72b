package watch

import (
	"slices"
	"time"

	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
)

// Judging goes in rounds. Under the process's lock, the monitor chooses what is to be judged, and briefs the judge. The judge works
// without the lock. Under the lock again, the monitor files the findings. Where a subregion's log has changed meanwhile, it
// drops them instead, and that subregion is in the next round too.

// mostOvertaken is how often in a row a subregion's findings are dropped. After that they are filed anyway, as another
// replica's would be, so that nothing can keep a flood from its alarm.
const mostOvertaken = 2

// dangerMonitor decides what is judged when, and files what is found. It needs the process's lock.
// What stands is in the subregions' logs, so replicas and restarts carry on each other's alarms.
type dangerMonitor struct {
	timing
	ledger *ledger.Ledger
	census *census
	owned  roster.Span
	rules  rulebook
	judge  *dangerJudge
	logOf  func(s int) *alarm.Log
	record func(s int, e *alarm.Event)
	now    func() roster.Time
	// readFrom and skippedUntil are the Host's.
	readFrom     func(s int) roster.Period
	skippedUntil func(s int) roster.Time

	// waiting has the presents that are for the next round, at most one for each subregion. The round that is under way has the others.
	waiting, judging []present
	// reviews has one entry for each owned subregion.
	reviews []review
	// looking is the look at the past that is under way, or nil. The turns are the reviews that had the last of each kind.
	looking               *look
	recentTurn, olderTurn int
	lastWasOlder          bool
	// ration is the looks at older periods that are left until rationAt.
	ration   int
	rationAt steady.Time
}

// evaluation is one look at one subregion.
type evaluation struct {
	subregion int
	// now times waits, and date is for the records. present is where the latest window ends.
	now, date, present roster.Time
	// clear says that its storage is well, the clock in step, and the process not just back from
	// a pause, when all that it knows is old. Otherwise nothing ends, and only a rule that is met is renewed.
	clear bool
	// awake says only the last of those.
	awake bool
	// inStep says that the clock is. other is a second time that may be the present, or 0.
	inStep bool
	other  roster.Time
	// checking says that a verdict on the clock is due within a moment. Until then the
	// present may be that of before a pause, so nothing opens.
	checking bool
	// recordsUnread says that a holder has more of the subregion's office log.
	recordsUnread bool
	// presentOnly has the past wait for the readings that are still being read.
	presentOnly bool
	// The judge sets the rest. due says that it is the rule's turn for what costs too much to do every second.
	due  bool
	seen *evidence
}

func (l *evaluation) window() alarm.Span { return alarm.Span{From: l.present, To: l.present} }

// checked is the date if the clock is in step, and otherwise never.
func (l *evaluation) checked() roster.Time {
	if l.inStep {
		return l.date
	}
	return roster.Never
}

// present is a subregion's latest evaluation. It stands in for any that the judge has had no time for.
type present struct {
	evaluation
	turns turns
}

// turns is a run of a subregion's heartbeats.
type turns struct{ first, last int }

// include reports whether one of them is the turn of something that has one every so many, offset by some.
func (t turns) include(every, offset int) bool { return (t.last+offset)%every <= t.last-t.first }

// WatchDanger has a subregion judged, for the turn-th time. JudgeDanger does that, and must be run next.
// It holds back only for a moment after a start. What arrives meanwhile is judged afterwards.
func (w *Watcher) WatchDanger(s int, turn int) {
	sub := w.layout.Subregion(s)
	if l, judges := w.evaluate(sub); judges {
		w.danger.watch(l, turn)
	}
}

// evaluate says how the process sees a subregion now, and whether it judges that at all.
func (w *Watcher) evaluate(sub *watched.Subregion) (_ evaluation, judges bool) {
	judges, presentOnly := w.host.Judges(sub.Index)
	return evaluation{subregion: sub.Index, now: w.clock.Now(), date: w.clock.Date(), checking: w.clock.Checking() || w.clock.Listening(),
		clear:         w.sees(sub) && w.host.Condition(sub.Index) == availability.Available && w.clock.InStep(),
		awake:         w.process.Awake(),
		presentOnly:   presentOnly,
		inStep:        w.clock.InStep(),
		recordsUnread: slices.ContainsFunc(sub.Holders, func(h watched.Holder) bool { return h.HasMoreRecords() })}, judges
}

// complete takes the newest rules, and gives an evaluation its present.
func (o *dangerMonitor) complete(l evaluation) evaluation {
	o.rules.follow()
	l.present, l.other = o.present(l)
	return l
}

// present returns the date, and a later time if the subregion's own sensors show one. Either the clock is slow or they
// are captured, and neither may hide a flood. The likelier comes first.
func (o *dangerMonitor) present(l evaluation) (likelier, other roster.Time) {
	if _, _, ahead := o.ledger.Listed(ledger.Arrived, l.subregion, o.plan.PeriodAt(l.date)+1, roster.MaxPeriods); !ahead {
		return l.date, 0
	}
	switch reported := o.ledger.ReportedIn(l.subregion); {
	case reported <= l.date:
		return l.date, 0
	case l.inStep && !o.ledger.MostBeyond(l.subregion, l.date):
		return l.date, reported
	default:
		return reported, l.date
	}
}

// watch puts a subregion's present in the next round, and decides what of its past is ready for one.
func (o *dangerMonitor) watch(l evaluation, turn int) {
	l = o.complete(l)
	o.await(present{l, turns{turn, turn}})
	if !l.presentOnly && !l.checking {
		o.lookBack(l)
		o.reviewExpired(l)
	}
}

// await adds a present to those that wait. Of two for one subregion, the later is judged, in the turns of both.
func (o *dangerMonitor) await(p present) {
	i := slices.IndexFunc(o.waiting, func(other present) bool { return other.subregion == p.subregion })
	if i < 0 {
		o.waiting = append(o.waiting, p)
		return
	}
	earlier, later := o.waiting[i], p
	if later.turns.last < earlier.turns.last {
		earlier, later = later, earlier
	}
	later.turns.first = min(earlier.turns.first, later.turns.first)
	o.waiting[i] = later
}

func (o *dangerMonitor) reviewOf(s int) *review { return &o.reviews[s-o.owned.First] }

// JudgeDanger ends one round of judging and begins the next, as a budget.Task. What it returns needs no lock, and must be
// done before it is called again. It must be run after WatchDanger, and once for each ration.
func (w *Watcher) JudgeDanger() (aside func(), more bool) {
	o := &w.danger
	o.endRound()
	o.judging, o.waiting = o.waiting, o.judging[:0]
	k := w.lookOfRound()
	if len(o.judging) == 0 && k == nil {
		return nil, false
	}
	w.briefJudge()
	for _, p := range o.judging {
		if o.judgeExpired(p.evaluation) {
			w.briefJudge()
		}
	}
	judge, presents := o.judge, o.judging
	return func() {
		for _, p := range presents {
			judge.judgePresent(p)
		}
		if k != nil {
			judge.judgePast(k)
		}
	}, true
}

// toBeJudged returns the subregions of the round that is under way.
func (o *dangerMonitor) toBeJudged() (all []int) {
	for _, p := range o.judging {
		all = append(all, p.subregion)
	}
	if k := o.looking; k != nil && !slices.Contains(all, k.subregion) {
		all = append(all, k.subregion)
	}
	return all
}

// endRound files the findings of the last round, and has whatever was overtaken judged again.
func (o *dangerMonitor) endRound() {
	overtaken := slices.DeleteFunc(o.toBeJudged(), o.file)
	for _, p := range o.judging {
		if slices.Contains(overtaken, p.subregion) {
			o.await(p)
		}
	}
	if k := o.looking; k != nil && k.outcome != nil && !slices.Contains(overtaken, k.subregion) {
		o.endLook(k)
	} else if k != nil {
		k.outcome = nil
	}
}

// file records the judge's findings in one subregion, and reports false if it has dropped them instead.
func (o *dangerMonitor) file(s int) (filed bool) {
	state := o.reviewOf(s)
	findings, after := o.judge.takeFindings(s)
	overtaken := len(findings) > 0 && len(o.logOf(s).Events()) != after
	if overtaken && state.overtaken < mostOvertaken {
		state.overtaken++
		return false
	}
	state.overtaken = 0
	for _, ev := range findings {
		if overtaken && (ev.Step == alarm.End || ev.Calm != "") {
			continue // an end can wait
		}
		if ev.Kind == alarm.LateDanger && ev.Step == alarm.Raise {
			state.askedLate[ev.Level] = o.now()
		}
		o.record(s, ev)
	}
	return true
}

// timing has the times that the monitor and the judge both go by.
type timing struct{ plan *roster.Plan }

// lateAfter is how old a window must be for its alarm to be late.
func (t timing) lateAfter() time.Duration { return t.plan.Lag + t.plan.Period + 10*time.Second }

func (t timing) onTime(l evaluation, end roster.Time) bool {
	return l.present.Sub(end) <= t.lateAfter()+t.plan.Period
}

// judgedUpTo is where the newest window of a look at the past ends. That is the watermark, unless the lag is long.
func (t timing) judgedUpTo(l evaluation) roster.Time {
	return t.plan.WatermarkAt(l.present.Add(t.headStart()))
}

// headStart is how long before the watermark a period has its first look.
func (t timing) headStart() time.Duration { return max(0, t.plan.Lag-longestWait) }
