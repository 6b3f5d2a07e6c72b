package watch

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/steady"
	"example.com/levee/internal/shard/clock"
	"example.com/levee/internal/shard/view"
)

const (
	// A new peak is recorded after peakEvery. Otherwise an alarm's words are
	// renewed when a third of its age has passed, but no sooner than renewSoonest.
	peakEvery    = 5 * time.Second
	renewSoonest = 20 * time.Second
	// They are also renewed if the rate has changed its direction, but no sooner than turnSoonest.
	turnSoonest = 45 * time.Second
	// shortestSilence keeps a silent slot from passing between two looks.
	shortestSilence = 3 * view.Heartbeat
	// A long window is read whole less often, unless it holds no more readings than this.
	readEachBeat = 400
)

// dangerMonitor holds the ledger against the danger rules. What stands is in the
// subregions' logs, so replicas and restarts carry on each other's alarms.
type dangerMonitor struct {
	plan   *roster.Plan
	ledger *ledger.Ledger
	census *census
	owned  roster.Span
	rules  rulebook
	logOf  func(s int) *alarm.Log
	record func(s int, e *alarm.Event)
	// readFrom is Host.ReadFrom.
	readFrom func(s int) roster.Period
	// undisturbed is Watcher.undisturbed.
	undisturbed func(s int, since roster.Time) bool
	// dead is Watcher.deadIn.
	dead func(s int, since roster.Time) map[roster.SensorID]bool
	// downSince is Watcher.downSince.
	downSince func(s int, at roster.Time) roster.Time
	// restored is Office.RestoredBefore.
	restored func(roster.Time) roster.Time

	// calmSince is when each standing rule began to look ceased, since it was last raised.
	calmSince map[standingRule]calm
	// remindedAt is when a danger's reminder last fell due.
	remindedAt roster.Time
	// reviews has one entry for each owned subregion.
	reviews []review
	// looking is the look at the past that is under way, or nil. The turns are the reviews that had the last of each kind.
	looking               *look
	recentTurn, olderTurn int
	lastWasOlder          bool
	// ration is the looks at older periods that are left until rationAt.
	ration   int
	rationAt steady.Time
	// heard is scratch space, good until the next read.
	heard []danger.Reading
}

type standingRule struct {
	subregion int
	cause     string
}

type calm struct{ since, raised roster.Time }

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
	// due says that it is the rule's turn for what costs too much to do every second.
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

// WatchDanger has the monitor judge a subregion, for the turn-th time. It holds back only
// for a moment after a start. What arrives meanwhile is judged afterwards.
func (w *Watcher) WatchDanger(sub *view.Subregion, turn int) {
	if l, judges := w.evaluate(sub); judges {
		w.danger.watch(l, turn)
	}
}

// evaluate says how the process sees a subregion now, and whether it judges that at all.
func (w *Watcher) evaluate(sub *view.Subregion) (_ evaluation, judges bool) {
	judges, presentOnly := w.host.Judges(sub)
	return evaluation{subregion: sub.Index, now: w.clock.Now(), date: w.clock.Date(), checking: w.clock.Checking() || w.clock.Listening(),
		clear:         w.sees(sub) && w.host.Condition(sub) == availability.Available && w.clock.Verdict() == clock.InStep,
		awake:         w.process.Awake(),
		presentOnly:   presentOnly,
		inStep:        w.clock.Verdict() == clock.InStep,
		recordsUnread: slices.ContainsFunc(sub.Holders, func(h view.Holder) bool { return h.HasMoreRecords() })}, judges
}

// complete takes the newest rules, and gives an evaluation its present.
func (o *dangerMonitor) complete(l evaluation) evaluation {
	o.rules.follow()
	l.present, l.other = o.present(l)
	l.seen = o.evidenceOf(l.subregion)
	return l
}

// watch judges a subregion, for the turn-th time.
func (o *dangerMonitor) watch(l evaluation, turn int) {
	l = o.complete(l)
	rules := o.rulesIn(o.rules.current(), l.subregion, l.present)
	for _, r := range gravestFirst(rules) {
		every := max(1, min(int(r.Step()/view.Heartbeat), int(danger.Usual(o.plan, l.subregion, r.Measures, r.Window()))/readEachBeat))
		if every == 1 || o.longWindowDue(l, r, turn, every) {
			l.due = every > 1 || (turn+l.subregion/10)%int(danger.Step/view.Heartbeat) == 0 // the subregions of one beat take different seconds
			o.judge(o.where(l, r), r)
		}
	}
	if l.presentOnly {
		return
	}
	if !l.checking {
		o.lookBack(l)
		o.judgeExpired(l)
	}
	for _, st := range o.standing(l.subregion) {
		if !hasRule(rules, st.rule) {
			o.follow(l, st, o.metNow(l, st.rule), !o.rules.current().Fits(l.subregion, st.rule.Threshold))
		}
	}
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

// where moves a look to the other time that may be the present, if the rule is met only there, or its danger can end there.
// A sensor that has reported for a later time has no say in that: by its own word, its reading is old.
func (o *dangerMonitor) where(l evaluation, r *danger.Rule) evaluation {
	if l.other == 0 || o.metNow(l, r) {
		return l
	}
	latest := slices.DeleteFunc(o.read(l.subregion, r, r.Window(), l.other), func(h danger.Reading) bool {
		return o.ledger.Beyond(h.Sensor, l.other.Add(o.plan.Period))
	})
	if o.met(l.subregion, r, latest, l.other) || o.standsBefore(l, r) {
		l.present = l.other
	}
	return l
}

// standsBefore reports whether the other time is the earlier, and all of a rule's open danger lies before it.
// A calm there comes after that danger, whichever time is the present.
func (o *dangerMonitor) standsBefore(l evaluation, r *danger.Rule) bool {
	st := o.standsAs(l.subregion, r)
	return l.other < l.present && st != nil && !slices.ContainsFunc(st.open.Events, func(ev *alarm.Event) bool { return ev.Step == alarm.Raise && ev.Judged() > l.other })
}

// met tries a rule on the readings of a window that ends at a given time.
func (o *dangerMonitor) met(s int, r *danger.Rule, heard []danger.Reading, end roster.Time) bool {
	return r.MetWith(heard, o.neighbour(s, r, end)) || r.MayRise(heard, end)
}

func (o *dangerMonitor) metNow(l evaluation, r *danger.Rule) bool {
	return o.met(l.subregion, r, o.read(l.subregion, r, r.Window(), l.present), l.present)
}

// read returns a subregion's readings in a window that ends at a given time.
func (o *dangerMonitor) read(s int, r *danger.Rule, window time.Duration, end roster.Time) []danger.Reading {
	o.heard = o.appendWindow(o.heard[:0], s, r.Measures, end.Add(-window), end)
	return o.heard
}

// appendWindow is the ledger's AppendHeard, with the strays marked and the dead left out of the unheard.
func (o *dangerMonitor) appendWindow(all []danger.Reading, s int, kind roster.Kind, from, to roster.Time) []danger.Reading {
	all = o.ledger.AppendHeard(all, s, kind, from, to)
	if !slices.ContainsFunc(all, isCarried) {
		return all
	}
	o.ledger.CountUnheard(all, s, kind, from, o.outageBehind(s, all))
	if o.undisturbed(s, from) {
		markStrays(all)
	}
	return all
}

// outageBehind describes a subregion as of the newest of some readings that is carried.
func (o *dangerMonitor) outageBehind(s int, readings []danger.Reading) ledger.Outage {
	var newest roster.Time
	for i := range readings {
		if readings[i].Carried {
			newest = max(newest, readings[i].Taken)
		}
	}
	return ledger.Outage{Dead: o.dead(s, newest), Began: o.downSince(s, newest)}
}

// neighbour reads the window that ends at a given time in the subregions beside s.
func (o *dangerMonitor) neighbour(s int, r *danger.Rule, end roster.Time) danger.Neighbour {
	return func(side int) []danger.Reading {
		if !o.ledger.Covers(s + side) {
			return nil
		}
		return o.appendWindow(nil, s+side, r.Measures, end.Add(-r.Window()), end)
	}
}

// judge holds a rule that is in force against the present. One that has an alarm already is tried for what that leaves uncovered only if due.
func (o *dangerMonitor) judge(l evaluation, r *danger.Rule) {
	met, st := o.metNow(l, r), o.standsAs(l.subregion, r)
	if st == nil && len(o.calmSince) > 0 {
		delete(o.calmSince, standingRule{l.subregion, causeOf(r)})
	}
	// Growth rests on readings that are known, so it needs no clear view.
	if !l.checking && (met || l.awake && l.inStep && o.openDanger(l.subregion) != nil) {
		var asks []danger.Ask
		if l.due || met && st == nil || o.gathersReminders(l) {
			asks = o.uncoveredNow(l, r)
		}
		if met && (st == nil || asks != nil) {
			o.raise(l, r, asks)
			return
		} else if asks != nil && o.raiseUnmet(l, r, asks) {
			return
		}
	}
	if st != nil {
		o.follow(l, *st, met, false)
	}
}

// follow renews or ends a rule that stands, and may have been taken away.
func (o *dangerMonitor) follow(l evaluation, st stand, met, takenAway bool) {
	r, open, last := st.rule, st.open, st.last
	silent := o.silentFor(l, r)
	if !met && l.clear && o.ceased(l, r, last.KM, silent) && !o.metSinceWatermark(l, st) {
		o.end(l, last)
		return
	}
	delete(o.calmSince, standingRule{l.subregion, last.Cause})
	placed := l.clear && wasUnplaced(last) && !lackPlaces(o.read(l.subregion, r, r.Window(), l.present))
	// No reading at all is also what a clock sees that is fast like every other, and its record would be dated ahead.
	if hold, news := o.holdOf(l, st, silent); (met || l.clear) && (news || placed || o.renewalDue(l, r, open)) && o.peak(l, r) != nil {
		ev := o.raising(l, r, met)
		ev.Reason += silenceText(silent, met, hold)
		if ev.Measure.Hold, ev.Sequel = hold, takenAway; takenAway {
			ev.Reason += " Its rule has been taken away, so the alarm stands until that has ceased or an operator clears it."
		}
		o.record(l.subregion, ev)
	}
}

// silentFor counts a rule's silent slots. Slots are silent only up to the watermark, so the window that must be calm ends there.
// Without a clear view they decide nothing, and in an outage they cost more than all else.
func (o *dangerMonitor) silentFor(l evaluation, r *danger.Rule) int {
	if !l.clear {
		return 0
	}
	watermark := view.WatermarkAt(o.plan, l.present)
	return l.seen.silent(r.Measures, alarm.Span{From: watermark.Add(-max(r.Window(), shortestSilence)), To: watermark})
}

func (o *dangerMonitor) ceased(l evaluation, r *danger.Rule, where api.KMRange, silent int) bool {
	return r.Ceased(o.read(l.subregion, r, r.Window(), view.WatermarkAt(o.plan, l.present)), silent) && o.watched(l, r, where) && !o.mayCross(l, r, where, silent)
}

// metSinceWatermark reports whether a rule has been met in a window that ends after the watermark. A calm at the watermark is then one from
// before the danger, and the slots that have been silent since do not count yet.
func (o *dangerMonitor) metSinceWatermark(l evaluation, st stand) bool {
	r, since := st.rule, alarm.Span{From: view.WatermarkAt(o.plan, l.present), To: l.present}
	// A window can meet a share only until its calm readings have arrived, so the records count too.
	if slices.ContainsFunc(st.open.Events, func(ev *alarm.Event) bool {
		return ev.Step == alarm.Raise && ev.Cause == st.last.Cause && since.Has(ev.Judged()) && ev.Measure != nil && !ev.Measure.Unmet
	}) {
		return true
	}
	c := o.caseOf(l, o.rules.current(), r, since)
	spells, _ := r.Spells(c.Heard(0, since.From.Add(-r.Window()), since.To), since.From, since.To, 0, c.Beside(r))
	return len(spells) > 0
}

// mayCross reports whether what is unknown could meet a rule across a border that a place is near.
func (o *dangerMonitor) mayCross(l evaluation, r *danger.Rule, where api.KMRange, silent int) bool {
	end := view.WatermarkAt(o.plan, l.present)
	return r.Within > 0 && slices.ContainsFunc([]int{-1, +1}, func(side int) bool {
		s := l.subregion
		border := float64(s+max(0, side)) * o.plan.Length / 1000
		if !o.ledger.Covers(s+side) || where != (api.KMRange{}) && max(where.From-border, border-where.To) > r.Within/1000 {
			return false
		}
		other := danger.Side{Readings: o.neighbour(s, r, end)(side), Silent: o.ledger.SilentBeside(s, s+side, r.Measures, end.Add(-r.Window()), end)}
		return r.MayCross(danger.Side{Readings: o.read(s, r, r.Window(), end), Silent: silent}, other, side)
	})
}

// watched reports whether a place is still heard from: retired sensors owe
// nothing, so without them a flooded subregion would look calm.
func (o *dangerMonitor) watched(l evaluation, r *danger.Rule, where api.KMRange) bool {
	window := max(r.Window(), o.plan.Period)
	heard := o.read(l.subregion, r, window, view.WatermarkAt(o.plan, l.present))
	usual := danger.UsualOf(o.plan, o.census.in(l.subregion, l.present).Usual[r.Measures], window)
	near := api.KMRange{From: where.From - o.plan.Range/1000, To: where.To + o.plan.Range/1000}
	return float64(len(heard)) >= usual/3 &&
		slices.ContainsFunc(heard, func(h danger.Reading) bool { return h.Placed && near.Contains(o.plan.KM(l.subregion, h.X)) })
}

// end ends a rule once it has been asked to for danger.CalmFor.
func (o *dangerMonitor) end(l evaluation, last *alarm.Event) {
	key := standingRule{l.subregion, last.Cause}
	began, found := o.calmSince[key]
	switch {
	case !found || began.raised != last.At:
		o.calmSince[key] = calm{since: l.now, raised: last.At}
	case l.now.Sub(began.since) >= danger.CalmFor(o.plan):
		delete(o.calmSince, key)
		o.record(l.subregion, &alarm.Event{At: l.date, Step: alarm.End, During: l.window(), Finding: alarm.Finding{Kind: api.Danger, Cause: last.Cause}})
	}
}

// renewalDue reports whether a standing rule has something to add. Of several, the gravest speaks.
func (o *dangerMonitor) renewalDue(l evaluation, r *danger.Rule, open *alarm.Episode) bool {
	// A record that is dated ahead holds nothing back.
	last := open.LastRaise(open.Standing[len(open.Standing)-1].Cause)
	since := l.present.Sub(last.Judged()).Abs()
	if since < peakEvery {
		return false
	}
	return o.peak(l, r).Beats(o.logOf(l.subregion).PeakOf(open)) ||
		levelOf(r) == open.DangerLevel() && (since >= min(max(l.present.Sub(open.Opened)/3, renewSoonest), alarm.RenewLatest) ||
			since >= turnSoonest && l.due && o.hasTurned(l, r, last))
}

// hasTurned reports whether the rate that a Raise gave is now known to have another direction.
func (o *dangerMonitor) hasTurned(l evaluation, r *danger.Rule, last *alarm.Event) bool {
	m := last.Measure
	if m == nil || m.Rate == nil || m.Rule == nil || !danger.SameClass(*m.Rule, r.Threshold) {
		return false
	}
	now := o.raising(l, r, o.metNow(l, r)).Measure.Rate
	return now != nil && now.Direction != m.Rate.Direction && (now.Clear() || now.Direction == api.Steady && m.Rate.Clear())
}

// recentFor is far enough back to find a reading that has arrived late, and to show a trend.
func recentFor(r *danger.Rule) time.Duration { return max(r.Window(), rate.Window) }

func (o *dangerMonitor) peak(l evaluation, r *danger.Rule) *api.Peak {
	return o.peakOf(l, o.rules.current(), r, alarm.Span{From: l.present.Add(-recentFor(r)), To: l.present})
}

// raise records a rule that is met. With asks, or if it is graver than what stands, that calls for attention.
func (o *dangerMonitor) raise(l evaluation, r *danger.Rule, asks []danger.Ask) {
	ev := o.raising(l, r, true)
	if open := o.openDanger(l.subregion); open != nil && ev.Level > open.DangerLevel() {
		ev.Round = o.logOf(l.subregion).NextRound()
	}
	o.recordAsking(l.subregion, ev, asks)
}

// raising returns a rule's Raise, which keeps the place of the last if the rule is not met, unless that was not known and now is.
func (o *dangerMonitor) raising(l evaluation, r *danger.Rule, met bool) *alarm.Event {
	s, heard := l.subregion, o.read(l.subregion, r, r.Window(), l.present)
	f := alarm.Finding{Kind: api.Danger, Cause: causeOf(r), Name: r.Name, Reason: l.dated(r.Explain(s, heard))}
	places, unplaced := r.Places(o.plan, s, heard), lackPlaces(heard)
	if st := o.standsAs(s, r); st != nil {
		if f.Cause = st.last.Cause; !met && (unplaced || !wasUnplaced(st.last)) {
			places, unplaced = []api.KMRange{st.last.KM}, wasUnplaced(st.last)
		}
	}
	m := &alarm.Measure{Peak: o.peak(l, r), Rule: new(r.Threshold), Unmet: !met, Stirring: roster.Span{First: s, Last: s}}
	m.Rate, m.Unplaced = trusted(o.rateAt(s, r, l.present, places...), l.clear), unplaced
	if o.openDanger(s) == nil {
		m.Stirring = roster.Span{First: o.floodExtent(l, r, -1), Last: o.floodExtent(l, r, +1)}
	}
	f.KM, f.Extent = hull(places), alarm.DangerExtent(r.Level, m.Peak)
	return &alarm.Event{At: l.date, Step: alarm.Raise, During: l.window(), Finding: f, Measure: m}
}

// hull returns the length from the first place to the last.
func hull(places []api.KMRange) (km api.KMRange) {
	for _, p := range places {
		km = km.Join(p)
	}
	return km
}

// floodExtent returns the furthest subregion in one direction that shows signs
// of the same flood. It passes over a single calm one, and stops at an alarm.
func (o *dangerMonitor) floodExtent(l evaluation, r *danger.Rule, direction int) int {
	furthest := l.subregion
	for s := furthest + direction; o.owned.Contains(s) && (s-furthest)*direction <= alarm.Reach; s += direction {
		if o.openDanger(s) != nil {
			break
		}
		if r.Stirring(o.read(s, r, r.Window(), l.present)) {
			furthest = s
		}
	}
	return furthest
}

func isCarried(h danger.Reading) bool { return h.Carried }

// rateAt returns the rate up to some time at the worst of a danger's places in subregion s, or nil.
func (o *dangerMonitor) rateAt(s int, r *danger.Rule, end roster.Time, places ...api.KMRange) *api.LocalRate {
	latest := rate.Until(end, o.plan.Period)
	return r.RateAt(o.plan, s, o.read(s, r, min(end.Sub(latest.From()), danger.MaxOver), end), places...)
}

func markStrays(window []danger.Reading) {
	for i := range window {
		window[i].Stray = window[i].Carried
	}
}
