package watch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/alarm/watched"
	"example.com/levee/internal/ledger/rate"
	"example.com/levee/internal/proto/roster"
)

const (
	// A new peak is recorded after peakEvery. Otherwise an alarm's words are
	// renewed when a third of its age has passed, but no sooner than renewSoonest.
	peakEvery    = 5 * time.Second
	renewSoonest = 20 * time.Second
	// They are also renewed if the rate has changed its direction, but no sooner than turnSoonest.
	turnSoonest = 45 * time.Second
	// To work the rate out takes a quarter of an hour's readings. So that is done only every
	// turnEvery, unless the subregion's mean has moved by turnAfterMove, in kPa or percent.
	turnEvery, turnAfterMove = 30 * time.Second, 3
	// shortestSilence keeps a silent slot from passing between two looks.
	shortestSilence = 3 * watched.Heartbeat
	// A long window is read whole less often, unless it holds no more readings than this.
	readEachBeat = 400
	// dueEvery is how many heartbeats apart a rule that has an alarm has its cells worked out.
	dueEvery = 5
	// With a danger in wideFlood of a shard's subregions, a rule that can open no cell is judged only then. With fewer, that would save little, and delay new peaks.
	wideFlood = 20
)

type calm struct{ since, raised roster.Time }

// judgePresent holds the rules that are in force, and those that still stand, against a subregion's latest windows.
func (j *dangerJudge) judgePresent(p present) {
	s := p.subregion
	inForce := j.census.rulesIn(j.rules.current(), s, p.present)
	all := slices.Clone(inForce)
	for _, st := range j.standing(s) {
		all = append(all, st.rule)
	}
	l := j.begin(p.evaluation, j.tallies, j.plan.WatermarkAt(min(p.present, cmp.Or(p.other, p.present))), all)
	l.due = p.turns.include(dueEvery, s/10) // the subregions of one beat take different seconds
	if j.openDanger(s) == nil {
		clear(j.briefOf(s).calmSince)
	}
	for _, r := range gravestFirst(inForce) {
		switch every, long := j.beatsApart(s, r), l; {
		case every == 1 && (l.due || j.flooded < wideFlood || !j.canOpenNothing(s, r)):
			j.judge(j.where(l, r), r)
		case every > 1 && j.longWindowDue(l, r, p.turns, every):
			long.due = true
			j.judge(j.where(long, r), r)
		}
	}
	if l.presentOnly {
		return
	}
	for _, st := range j.standing(s) {
		if !hasRule(inForce, st.rule) {
			j.follow(l, st, j.metNow(l, st.rule), !j.rules.current().Fits(s, st.rule.Threshold))
		}
	}
	j.closeCalmCells(l, p.turns)
}

// canOpenNothing reports whether all of a subregion's cells are open at a rule's class and level, and no rule there is about to end.
// Only their steps can then rise, and those wait for their turn. So a wide flood's late readings are read every few seconds, and not every second.
func (j *dangerJudge) canOpenNothing(s int, r *danger.Rule) bool {
	open := j.openDanger(s)
	return open != nil && len(j.briefOf(s).calmSince) == 0 && open.OpenCells(r.Class(), levelOf(r)).OpenAllAlong()
}

// beatsApart returns how many heartbeats apart a rule's whole window is read.
func (j *dangerJudge) beatsApart(s int, r *danger.Rule) int {
	return max(1, min(int(r.Step()/watched.Heartbeat), int(danger.Usual(j.plan, s, r.Measures, r.Window()))/readEachBeat))
}

// where moves a look to the other time that may be the present, if the rule is met only there, or its danger can end there.
// A sensor that has reported for a later time has no say in that: by its own word, its reading is old.
func (j *dangerJudge) where(l evaluation, r *danger.Rule) evaluation {
	if l.other == 0 || j.metNow(l, r) {
		return l
	}
	window := func(side int) []danger.Reading {
		if !j.plan.Joined(l.subregion, l.subregion+side) {
			return nil
		}
		return l.seen.Window(l.subregion+side, r.Measures, l.other.Add(-r.Window()), l.other)
	}
	latest := j.ledger.WithoutBeyond(window(0), l.other.Add(j.plan.Period))
	if r.MetWith(latest, window) || r.MayRise(latest, l.other) || j.standsBefore(l, r) {
		l.present = l.other
	}
	return l
}

// standsBefore reports whether the other time is the earlier, and all of a rule's open danger lies before it.
// A calm there comes after that danger, whichever time is the present.
func (j *dangerJudge) standsBefore(l evaluation, r *danger.Rule) bool {
	st := j.standsAs(l.subregion, r)
	return l.other < l.present && st != nil && !slices.ContainsFunc(st.open.Events, func(ev *alarm.Event) bool { return ev.Step == alarm.Raise && ev.Judged() > l.other })
}

func (j *dangerJudge) metNow(l evaluation, r *danger.Rule) bool {
	return l.seen.Met(l.subregion, r, l.present)
}

// judge holds a rule that is in force against the present. One that has an alarm already has its cells worked out only if due.
func (j *dangerJudge) judge(l evaluation, r *danger.Rule) {
	met, st := j.metNow(l, r), j.standsAs(l.subregion, r)
	if calmSince := j.briefOf(l.subregion).calmSince; st == nil && len(calmSince) > 0 {
		delete(calmSince, causeOf(r))
	}
	if met && !l.checking && (st == nil || l.due) {
		s := l.subregion
		opens := r.Opens(j.scaleOf(l, r), l.seen.Tally(s, r, l.present), l.seen.Beside(s, r, l.present))
		if st == nil || st.open.WouldAsk(new(j.findingOf(s, r, opens))) {
			j.raise(l, r, opens)
			return
		}
	}
	if st != nil {
		j.follow(l, *st, met, false)
	}
}

func (j *dangerJudge) scaleOf(l evaluation, r *danger.Rule) danger.Scale {
	return r.ScaleOf(j.plan, j.rules.current().In(l.subregion))
}

// findingOf returns what any event about a rule's cells says.
func (j *dangerJudge) findingOf(s int, r *danger.Rule, cells cell.Steps) alarm.Finding {
	return alarm.Finding{Kind: api.Danger, Class: r.Class(), Cells: cells, Along: alarm.Along(j.plan, s), Extent: alarm.Extent{Level: levelOf(r)}}
}

// followSteps records those of a standing rule's open cells that have risen, whether or not it is met. That rests on readings that are known, so it needs no clear view.
func (j *dangerJudge) followSteps(l evaluation, st stand) (risen bool) {
	r := st.rule
	steps := r.StepsOf(j.scaleOf(l, r), l.seen.Tally(l.subregion, r, l.present), st.cellsAt(l.present))
	return j.recordSteps(l, st, j.stepsAcross(l, r, steps))
}

// recordSteps records those of some cells that pass the ones which stand. It names no others, since a replica may just have closed them.
func (j *dangerJudge) recordSteps(l evaluation, st stand, steps cell.Steps) (risen bool) {
	f := j.findingOf(l.subregion, st.rule, steps.Beyond(st.cellsAt(l.present)))
	if risen = f.Cells.Any() && st.open.WouldAsk(&f); risen {
		j.record(l.subregion, st.open.Amendment(l.date, f, &alarm.Measure{Peak: j.peak(l, st.rule)}))
	}
	return risen
}

// stepsAcross raises the open cells at the borders by the readings just across, where a length
// across the border meets the rule. It leaves those readings to their own cell if that is open.
func (j *dangerJudge) stepsAcross(l evaluation, r *danger.Rule, open cell.Steps) cell.Steps {
	if r.Within == 0 {
		return open
	}
	s, scale, window := l.subregion, j.scaleOf(l, r), alarm.Span{From: l.present.Add(-r.Window()), To: l.present}
	for _, side := range []int{-1, +1} {
		if _, isOpen := open.At(scale.AtBorder(side)); !isOpen || !j.plan.Joined(s, s+side) || j.hasOpenCell(s+side, r, scale.AtBorder(-side)) {
			continue
		}
		if r.Across(l.seen.Tally(s, r, l.present), l.seen.Beside(s, r, l.present), side) {
			step := r.StepAcross(scale, l.seen.uncounted(0, r.Measures, window), l.seen.uncounted(side, r.Measures, window), side)
			open = open.With(scale.AtBorder(side), step)
		}
	}
	return open
}

// hasOpenCell reports whether one is known to be open, at a rule's class and level.
func (j *dangerJudge) hasOpenCell(s int, r *danger.Rule, place int) (open bool) {
	if j.owned.Contains(s) && j.openDanger(s) != nil {
		_, open = j.openDanger(s).OpenCells(r.Class(), levelOf(r)).At(place)
	}
	return open
}

// follow renews or ends a rule that stands, and may have been taken away.
func (j *dangerJudge) follow(l evaluation, st stand, met, takenAway bool) {
	r, open, last := st.rule, st.open, st.last
	if met && !l.due && !j.hasNewPeak(l, st) { // its other words can wait for their turn
		delete(j.briefOf(l.subregion).calmSince, last.Cause)
		return
	}
	if l.due && !l.checking && j.followSteps(l, st) {
		return
	}
	silent := j.silentFor(l, r)
	if !met && l.clear && j.ceased(l, r, last.KM, silent) && !j.metSinceWatermark(l, st) {
		j.end(l, last)
		return
	}
	delete(j.briefOf(l.subregion).calmSince, last.Cause)
	placed := l.clear && wasUnplaced(last) && !lackPlaces(l.seen.read(l.subregion, r, r.Window(), l.present))
	// No reading at all is also what a clock sees that is fast like every other, and its record would be dated ahead.
	if hold, news := j.holdOf(l, st, silent); (met || l.clear) && (news || placed || j.renewalDue(l, r, open)) && j.peak(l, r) != nil {
		ev := j.raising(l, r, met, open.OpenCells(r.Class(), levelOf(r)))
		ev.Reason += silenceText(silent, met, hold)
		if ev.Measure.Hold, ev.Renewal, ev.Sequel = hold, true, takenAway; takenAway {
			ev.Reason += " Its rule has been taken away, so the alarm stands until that has ceased or an operator clears it."
		}
		j.record(l.subregion, ev)
	}
}

// hasNewPeak reports whether one of the last period's readings beats a standing danger's peak.
func (j *dangerJudge) hasNewPeak(l evaluation, st stand) bool {
	return st.rule.Peak(j.plan, l.subregion, j.lastPeriod(l, st.rule)).Beats(st.open.Peak())
}

// lastPeriod returns the latest reading of each sensor that is heard.
func (j *dangerJudge) lastPeriod(l evaluation, r *danger.Rule) []danger.Reading {
	return l.seen.uncounted(0, r.Measures, alarm.Span{From: l.present.Add(-j.plan.Period), To: l.present})
}

// silentFor counts a rule's silent slots. Slots are silent only up to the watermark, so the window that must be calm ends there.
// Without a clear view they decide nothing, and in an outage they cost more than all else.
func (j *dangerJudge) silentFor(l evaluation, r *danger.Rule) int {
	if !l.clear {
		return 0
	}
	watermark := j.plan.WatermarkAt(l.present)
	return l.seen.silent(r.Measures, alarm.Span{From: watermark.Add(-max(r.Window(), shortestSilence)), To: watermark})
}

func (j *dangerJudge) ceased(l evaluation, r *danger.Rule, where api.KMRange, silent int) bool {
	return r.Ceased(l.seen.read(l.subregion, r, r.Window(), j.plan.WatermarkAt(l.present)), silent) && j.watched(l, r, where) && !j.mayCross(l, r, where, silent)
}

// metSinceWatermark reports whether a rule has been met in a window that ends after the watermark. A calm at the watermark is then one from
// before the danger, and the slots that have been silent since do not count yet.
func (j *dangerJudge) metSinceWatermark(l evaluation, st stand) bool {
	r, since := st.rule, alarm.Span{From: j.plan.WatermarkAt(l.present), To: l.present}
	// A window can meet a share only until its calm readings have arrived, so the records count too.
	if slices.ContainsFunc(st.open.Events, func(ev *alarm.Event) bool {
		return ev.Step == alarm.Raise && ev.Cause == st.last.Cause && since.Has(ev.Judged()) && ev.Measure != nil && !ev.Measure.Unmet
	}) {
		return true
	}
	spells, _ := r.Spells(l.seen.Past(l.subregion, r, j.scaleOf(l, r), since))
	return len(spells) > 0
}

// mayCross reports whether what is unknown could meet a rule across a border that a place is near.
func (j *dangerJudge) mayCross(l evaluation, r *danger.Rule, where api.KMRange, silent int) bool {
	return l.seen.MayCross(l.subregion, r, j.plan.WatermarkAt(l.present), where, silent, j.ledger)
}

// watched reports whether a place is still heard from.
func (j *dangerJudge) watched(l evaluation, r *danger.Rule, where api.KMRange) bool {
	return l.seen.Watched(l.subregion, r, j.plan.WatermarkAt(l.present), where, j.census.in(l.subregion, l.present).Usual[r.Measures])
}

// end ends a rule once it has been asked to for danger.CalmFor.
func (j *dangerJudge) end(l evaluation, last *alarm.Event) {
	calmSince := j.briefOf(l.subregion).calmSince
	began, found := calmSince[last.Cause]
	switch {
	case !found || began.raised != last.At:
		calmSince[last.Cause] = calm{since: l.now, raised: last.At}
	case l.now.Sub(began.since) >= danger.CalmFor(j.plan):
		j.record(l.subregion, &alarm.Event{At: l.date, Step: alarm.End, During: l.window(), Finding: alarm.Finding{Kind: api.Danger, Cause: last.Cause}})
	}
}

// renewalDue reports whether a standing rule has something to add. Of several, the gravest speaks.
func (j *dangerJudge) renewalDue(l evaluation, r *danger.Rule, open *alarm.Episode) bool {
	// A record that is dated ahead holds nothing back.
	last := open.LastRaise(open.Standing[len(open.Standing)-1].Cause)
	since := l.present.Sub(last.Judged()).Abs()
	if since < peakEvery {
		return false
	}
	return j.peak(l, r).Beats(open.Peak()) ||
		levelOf(r) == open.DangerLevel() && (since >= min(max(l.present.Sub(open.Opened)/3, renewSoonest), alarm.RenewLatest) ||
			since >= turnSoonest && l.due && j.hasTurned(l, r, last))
}

// hasTurned reports whether the rate that a Raise gave is now known to have another direction.
func (j *dangerJudge) hasTurned(l evaluation, r *danger.Rule, last *alarm.Event) bool {
	m := last.Measure
	if m == nil || m.Rate == nil || m.Rule == nil || !danger.SameClass(*m.Rule, r.Threshold) {
		return false
	}
	sought, mean := &j.briefOf(l.subregion).turnSought, danger.MeanOf(j.lastPeriod(l, r))
	if l.now.Sub(sought.at).Abs() < turnEvery && math.Abs(mean-sought.mean) < turnAfterMove {
		return false
	}
	sought.at, sought.mean = l.now, mean
	now := j.raising(l, r, j.metNow(l, r), "").Measure.Rate
	return now != nil && now.Direction != m.Rate.Direction && (now.Clear() || now.Direction == api.Steady && m.Rate.Clear())
}

// recentFor is far enough back to find a reading that has arrived late, and to show a trend.
func recentFor(r *danger.Rule) time.Duration { return max(r.Window(), rate.Window) }

func (j *dangerJudge) peak(l evaluation, r *danger.Rule) *api.Peak {
	return l.seen.peak(r, alarm.Span{From: l.present.Add(-recentFor(r)), To: l.present})
}

// raise records a rule that is met in some cells.
func (j *dangerJudge) raise(l evaluation, r *danger.Rule, cells cell.Steps) {
	j.record(l.subregion, j.raising(l, r, true, cells))
}

// raising returns a rule's Raise, which keeps the place of the last if the rule is not met, unless that was not known and now is.
func (j *dangerJudge) raising(l evaluation, r *danger.Rule, met bool, cells cell.Steps) *alarm.Event {
	s, heard := l.subregion, l.seen.read(l.subregion, r, r.Window(), l.present)
	f := j.findingOf(s, r, cells)
	f.Cause, f.Name, f.Reason = causeOf(r), r.Name, l.dated(r.Explain(s, heard))
	places, unplaced := r.Places(j.plan, s, heard), lackPlaces(heard)
	if st := j.standsAs(s, r); st != nil {
		if f.Cause = st.last.Cause; !met && (unplaced || !wasUnplaced(st.last)) {
			places, unplaced = []api.KMRange{st.last.KM}, wasUnplaced(st.last)
		}
	}
	m := &alarm.Measure{Peak: j.peak(l, r), Rule: new(r.Threshold), Unmet: !met}
	m.Rate, m.Unplaced = trusted(j.rateAt(l, r, places...), l.clear), unplaced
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

// rateAt returns the rate up to the present at the worst of a danger's places, or nil.
func (j *dangerJudge) rateAt(l evaluation, r *danger.Rule, places ...api.KMRange) *api.LocalRate {
	s, end := l.subregion, l.present
	latest := rate.Until(end, j.plan.Period)
	return r.RateAt(j.plan, s, l.seen.read(s, r, min(end.Sub(latest.From()), danger.MaxOver), end), places...)
}
