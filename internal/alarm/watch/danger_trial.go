package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/cell"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// trial holds one rule against the windows with some ends.
type trial struct {
	rule  *danger.Rule
	scale danger.Scale
	ends  alarm.Span
	// from is where it begins, to know whether the rule was standing. It is earlier than the ends if they are old.
	from roster.Time
	// atLeast is danger.Past's.
	atLeast int
}

// judgePast tries a look's rules on its windows, and gives it an outcome.
func (j *dangerJudge) judgePast(k *look) {
	tallies := j.tallies
	if !k.recent {
		tallies = danger.NewTallies(j.plan, j.source())
	}
	k.outcome = j.tryAll(k, tallies)
}

func (j *dangerJudge) tryAll(k *look, tallies *danger.Tallies) *outcome {
	earliest, rules := roster.Never, []*danger.Rule(nil)
	for _, t := range k.trials {
		earliest, rules = min(earliest, t.from), append(rules, t.rule)
	}
	l, found := j.begin(k.evaluation, tallies, earliest, rules), &outcome{idle: true}
	for _, t := range k.trials {
		spells, thin := t.spells(l)
		found.met = found.met || len(spells) > 0
		waits := false
		for i := range spells {
			waits = !j.tell(l, t.rule, &spells[i], k.waits(&t)) || waits
		}
		j.followPastSteps(l, t, spells)
		if waits || thin {
			found.putOff, found.idle = true, found.idle && !waits && j.addsNothing(l, t)
		}
	}
	found.news = len(j.briefOf(l.subregion).findings) > 0
	return found
}

// spells returns those that reach the trial's ends. thin says that they have had to leave a window out.
func (t *trial) spells(l evaluation) (spells []danger.Spell, thin bool) {
	since := func(from roster.Time) ([]danger.Spell, bool) {
		past := l.seen.Past(l.subregion, t.rule, t.scale, alarm.Span{From: from, To: t.ends.To})
		past.AtLeast = t.atLeast
		return t.rule.Spells(past)
	}
	// What came before the ends matters only to a spell that reaches them.
	if spells, thin = since(t.ends.From); t.from < t.ends.From && spells != nil {
		spells, thin = since(t.from)
	}
	return slices.DeleteFunc(spells, func(s danger.Spell) bool { return s.Last <= t.ends.From }), thin
}

// followPastSteps records the steps that a standing rule's cells reached in a trial's windows, and that its spells
// do not have. Those are of the windows that do not meet it, and of the readings across a border.
func (j *dangerJudge) followPastSteps(l evaluation, t trial, spells []danger.Spell) {
	for l.present = t.ends.To; l.present > t.ends.From; l.present = l.present.Add(-min(j.plan.Period, t.rule.Window())) {
		st := j.standsAs(l.subregion, t.rule)
		if st == nil || l.present < st.open.Opened {
			return
		}
		if slices.ContainsFunc(spells, func(s danger.Spell) bool { return s.First <= l.present && l.present <= s.Last }) {
			j.recordSteps(l, *st, j.stepsAcross(l, t.rule, st.cellsAt(l.present)))
		} else {
			j.followSteps(l, *st)
		}
	}
}

// tell records whatever a spell adds to the subregion's alarms. It reports false if that is a late danger, and has to wait.
func (j *dangerJudge) tell(l evaluation, r *danger.Rule, spell *danger.Spell, waits bool) bool {
	s, during, f := l.subregion, alarm.Span{From: spell.First, To: spell.Last}, j.findingOf(l.subregion, r, spell.Cells)
	if l.present.Sub(spell.Last) <= j.lateAfter() && j.rules.current().Fits(s, r.Threshold) { // it is recent enough to stand
		then := l
		// A look that is ahead of the watermark can find minutes of a spell at once, and none of that is late.
		if then.present = spell.First; j.headStart() > 0 && j.onTime(l, spell.First) && j.stood(s, r, then.window()) == nil {
			j.raise(then, r, spell.Cells)
		}
		if then.present = spell.Last; j.stood(s, r, then.window()) == nil {
			j.raise(then, r, spell.Cells)
		}
	}
	m := &alarm.Measure{Rule: new(r.Threshold), Peak: j.peakOfSpell(l, r, spell)}
	told := j.stood(s, r, during)
	switch open, news := j.openDanger(s), j.unshown(told, s, r, spell); {
	case told == nil:
	case !news.Any():
		if m.Peak.Beats(told.Peak()) {
			j.record(s, told[0].Amendment(l.date, alarm.Finding{}, m))
		}
		return true
	case open != nil && open.OpenCells(f.Class, f.Level) != "" && slices.ContainsFunc(told, func(e alarm.Episode) bool { return e.Is(open) }):
		// The danger has stood ever since, so these cells are a part of it.
		j.record(s, open.Amendment(l.date, j.findingOf(s, r, news), m))
		return true
	}
	if waits {
		return false
	}
	places := r.Places(j.plan, s, spell.Worst)
	m.Rate, m.Unplaced = r.RateAt(j.plan, s, spell.Worst, places...), lackPlaces(spell.Worst)
	f.Kind, f.Cause, f.Name, f.Reason = alarm.LateDanger, causeOf(r), r.Name, r.Explain(s, spell.Worst)
	f.KM, f.Extent = hull(places), alarm.DangerExtent(r.Level, m.Peak)
	ev := &alarm.Event{At: l.date, Step: alarm.Raise, During: during, Measure: m, Finding: f}
	if due := alarm.LastReminder(spell.Last, j.plan.Start, j.plan.InForce().Remind); j.logOf(s).GoesOn(during, due) {
		ev.Reminder = due
	}
	j.record(s, ev)
	return true
}

// unshown returns the cells of a spell that some episodes have not shown, each for its own time.
func (j *dangerJudge) unshown(told alarm.Incident, s int, r *danger.Rule, spell *danger.Spell) (news cell.Steps) {
	for _, stage := range spell.Stages {
		news = news.Join(told.Unshown(new(j.findingOf(s, r, stage.Cells)), stage.Last))
	}
	return news
}

func (j *dangerJudge) peakOfSpell(l evaluation, r *danger.Rule, spell *danger.Spell) *api.Peak {
	return l.seen.peak(r, alarm.Span{From: spell.First.Add(-r.Window()), To: spell.Last})
}

// stood returns the episodes that between them have had a danger as grave as a rule's for all of some time, or nil.
func (j *dangerJudge) stood(s int, r *danger.Rule, during alarm.Span) alarm.Incident {
	return j.logOf(s).StoodThroughout(during, levelOf(r), likeOf(r))
}

// addsNothing reports whether the alarms have all that a trial's thin windows can give, once they have waited: its level, cells and peak.
func (j *dangerJudge) addsNothing(l evaluation, t trial) bool {
	t.atLeast = 0
	spells, _ := t.spells(l)
	return !slices.ContainsFunc(spells, func(spell danger.Spell) bool {
		told := j.stood(l.subregion, t.rule, alarm.Span{From: spell.First, To: spell.Last})
		return told == nil || j.unshown(told, l.subregion, t.rule, &spell).Any() || j.peakOfSpell(l, t.rule, &spell).Beats(told.Peak())
	})
}
