package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
	"example.com/levee/internal/proto/roster"
)

// trial holds one rule against the windows with some ends.
type trial struct {
	edition edition
	rule    *danger.Rule
	ends    alarm.Span

	// from is where it begins, to know whether the rule was standing. It is earlier than the ends if they are old.
	from    roster.Time
	atLeast int
	given   danger.Case

	spells []danger.Spell
	asks   []danger.Ask
	// thin and unsure say that the spells and the asks have had to leave a window out.
	thin, unsure bool
	// unwaited is then the same trial with none left out, as it will be once they have waited.
	unwaited *trial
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
	l.seen.caughtUp = tallies != j.tallies
	for _, t := range k.trials {
		if j.try(l, &t); len(t.asks) > 0 && l.seen.catchUp(l.now) {
			j.try(l, &t)
		}
		found.met = found.met || len(t.spells) > 0
		if waits := j.tellFindings(l, &t, k.waits(&t)); waits || t.thin || t.unsure {
			found.putOff, found.idle = true, found.idle && !waits && j.addsNothing(l, &t)
		}
	}
	found.news = len(j.briefOf(l.subregion).findings) > 0
	return found
}

// try finds a trial's spells and asks, under the alarms as they are.
func (j *dangerJudge) try(l evaluation, t *trial) {
	t.given = j.caseOf(l, &t.edition, t.rule, alarm.Span{From: t.from, To: t.ends.To})
	t.given.AtLeast = t.atLeast
	t.run()
}

func (t *trial) run() {
	r, c := t.rule, &t.given
	whole := trial{rule: r, ends: t.ends, from: t.from, given: *c}
	whole.given.AtLeast, whole.given.Stood = 0, slices.Clone(c.Stood)
	// What came before the ends matters only to a spell that reaches them.
	if t.spells, t.thin = r.SpellsIn(*c, t.ends.From, t.ends.To); t.from < t.ends.From && t.spells != nil {
		t.spells, t.thin = r.SpellsIn(*c, t.from, t.ends.To)
	}
	for _, spell := range t.spells {
		c.Stood = append(c.Stood, alarm.Span{From: spell.First, To: spell.Last})
	}
	t.asks, t.unsure = r.Uncovered(*c, t.ends.From, t.ends.To)
	if t.unwaited = nil; c.AtLeast > 0 && (t.thin || t.unsure) {
		whole.run()
		t.unwaited = &whole
	}
}

// tellFindings records what a trial has found, and reports whether something has been put off. A late danger is if it waits.
func (j *dangerJudge) tellFindings(l evaluation, t *trial, waits bool) (putOff bool) {
	e, r := &t.edition, t.rule
	for i := range t.spells {
		spell := &t.spells[i]
		own := take(&t.asks, func(a danger.Ask) bool { return spell.First <= a.At && a.At <= spell.Last })
		if spell.Last > t.ends.From && !j.tell(l, e, r, spell, own, waits) {
			putOff = true
		}
	}
	// What is left is growth while the rule stood and was not met.
	for _, a := range t.asks {
		then := l
		if then.present = a.At; !j.raiseUnmet(then, r, []danger.Ask{a}) {
			at := r.DateOfGrowth(t.given, a)
			j.tell(l, e, r, &danger.Spell{First: at, Last: at, Worst: t.given.Heard(0, at.Add(-r.Window()), at)}, []danger.Ask{a}, false)
		}
	}
	return putOff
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

// tell records a spell's asks, and whatever else it adds to the subregion's alarms. It reports false if a late one has to wait.
func (j *dangerJudge) tell(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell, asks []danger.Ask, waits bool) bool {
	s, log, during := l.subregion, j.logOf(l.subregion), alarm.Span{From: spell.First, To: spell.Last}
	if l.present.Sub(spell.Last) <= j.lateAfter() && j.rules.current().Fits(s, r.Threshold) { // it is recent enough to stand
		fresh, then := take(&asks, func(a danger.Ask) bool { return j.onTime(l, a.At) }), l
		// A look that is ahead of the watermark can find minutes of a spell at once, and none of that is late.
		if then.present = spell.First; j.headStart() > 0 && j.onTime(l, spell.First) && log.StoodThroughout(then.window(), levelOf(r), likeOf(r)) == nil {
			j.raise(then, r, take(&fresh, func(a danger.Ask) bool { return a.At <= spell.First }))
		}
		if then.present = spell.Last; len(fresh) > 0 || log.StoodThroughout(then.window(), levelOf(r), likeOf(r)) == nil {
			j.raise(then, r, fresh)
		}
	}
	m := &alarm.Measure{Rule: new(r.Threshold), Stirring: roster.Span{First: s, Last: s}, Peak: j.peakOfSpell(l, e, r, spell)}
	if told := j.toldOf(s, r, spell, asks); told != nil {
		if m.Peak.Beats(told.Peak()) {
			j.record(s, told[0].Amendment(l.date, m))
		}
		return true
	}
	if waits {
		return false
	}
	m.GoesOn = slices.ContainsFunc(log.OfKind(alarm.LateDanger), func(e alarm.Episode) bool {
		return e.Lasted().Overlaps(during) && slices.ContainsFunc(asks, func(a danger.Ask) bool { return a.At > e.AskedAt() })
	})
	places := r.Places(j.plan, s, spell.Worst)
	m.Rate = r.RateAt(j.plan, s, spell.Worst, places...)
	j.recordAsking(s, &alarm.Event{At: l.date, Step: alarm.Raise, During: during, Measure: m, Finding: alarm.Finding{Kind: alarm.LateDanger,
		Cause: causeOf(r), Name: r.Name, Reason: r.Explain(s, spell.Worst), KM: hull(places), Extent: alarm.DangerExtent(r.Level, m.Peak)}}, asks)
	return true
}

func (j *dangerJudge) peakOfSpell(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell) *api.Peak {
	return j.peakOf(l, e, r, alarm.Span{From: spell.First.Add(-r.Window()), To: spell.Last})
}

// toldOf returns the alarms that have shown all of a spell and made its asks, or nil.
func (j *dangerJudge) toldOf(s int, r *danger.Rule, spell *danger.Spell, asks []danger.Ask) alarm.Incident {
	told := j.logOf(s).StoodThroughout(alarm.Span{From: spell.First, To: spell.Last}, levelOf(r), likeOf(r))
	if told == nil || !told.Repeats(asks, j.plan.InForce().Remind) {
		return nil
	}
	return told
}

// addsNothing reports whether the alarms have all that a trial's thin windows can give: its level, length, peak and asks.
func (j *dangerJudge) addsNothing(l evaluation, t *trial) bool {
	if t.unwaited == nil {
		return false
	}
	asks := slices.Clone(t.unwaited.asks)
	for _, spell := range t.unwaited.spells {
		own := take(&asks, func(a danger.Ask) bool { return spell.First <= a.At && a.At <= spell.Last })
		if spell.Last <= t.ends.From {
			continue
		}
		if told := j.toldOf(l.subregion, t.rule, &spell, own); told == nil || j.peakOfSpell(l, &t.edition, t.rule, &spell).Beats(told.Peak()) {
			return false
		}
	}
	return len(asks) == 0
}
