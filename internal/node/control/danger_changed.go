package control

import (
	"cmp"
	"reflect"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
)

// A danger stands under its rule's name. An operator may take that name away, or give it to another rule, while missing data hides the danger.
// So edits are held to this: a danger keeps its level as far as some rule for its measure has that level and cannot be ruled out, gains
// one only from a rule whose limit it has passed, and is held by any other rule no longer than by those that it met; a void edit was never made.

// endTakenAway ends a rule that an operator has taken away, once each rule for its
// measure stands or is known not to be met. One of them may be the same under another name, which missing data must not end.
// Meanwhile it lapses, since nothing watches its danger any more, and it must not pass for the next.
func (o *dangerMonitor) endTakenAway(l evaluation, open *alarm.Episode, name string, rules []*danger.Rule) {
	key, last := standingRule{l.subregion, name}, open.LastRaise(name)
	undecided := func(r *danger.Rule) bool { return o.undecided(l, r, open, last) }
	if !slices.ContainsFunc(rules, undecided) {
		o.end(l, open, name)
	} else {
		delete(o.calmSince, key)
	}
	if o.logOf(l.subregion).Standing(api.Danger, name) == nil || open.Lapsed(name) || last.Measure.Rules > o.rules.read() {
		delete(o.lapsing, key)
	} else {
		o.lapse(l, open, name)
	}
}

// undecided reports whether a rule may be met by the danger that an episode's Raise has shown, and does not yet stand as gravely as that would make it.
func (o *dangerMonitor) undecided(l evaluation, r *danger.Rule, of *alarm.Episode, last *alarm.Event) bool {
	if peak := last.Measure.Peak; peak != nil && peak.Kind != r.Kind {
		return false
	}
	if open := o.logOf(l.subregion).Standing(api.Danger, r.Name); open != nil {
		if open.LastRaise(r.Name).Level >= min(last.Level, levelOf(r)) {
			return false
		}
	}
	silent := o.silentOver(l, r, max(r.Window(), o.plan.Period)) // one look may decide, so it must take in every sensor
	ruledOut := r.RuledOut(o.read(l.subregion, r, r.Window(), watermarkAt(o.plan, l.present)), silent) && o.watched(l, r, last.KM) && !o.mayCross(l, r, last.KM, silent)
	return !l.clear || !ruledOut && !o.outlives(l, r, of)
}

// outlives reports whether a rule would hold an episode open only because of an edit: no
// reading has passed its limit, and every rule that was met has ceased.
func (o *dangerMonitor) outlives(l evaluation, r *danger.Rule, e *alarm.Episode) bool {
	events := e.Events
	if m := events[0].Measure; m != nil && m.Unmet { // it was brought back, and what was met is in an earlier one
		events = o.logOf(l.subregion).Events()
	}
	if passed(r, events) || !r.Ceased(o.read(l.subregion, r, r.Window(), l.present), 0) {
		return false
	}
	var met []*alarm.Event
	for i := range slices.Backward(events) {
		ev := &events[i]
		if ev.Kind != api.Danger || ev.Step != alarm.Raise || ev.Measure == nil || ev.Measure.Unmet {
			continue
		}
		if !slices.ContainsFunc(met, func(later *alarm.Event) bool { return reflect.DeepEqual(later.Measure.Rule, ev.Measure.Rule) }) {
			met = append(met, ev)
		}
	}
	return met != nil && !slices.ContainsFunc(met, func(ev *alarm.Event) bool {
		old := o.recorded(ev)
		return old == nil || !o.ceased(l, old, ev.KM, o.silentOver(l, old, max(old.Window(), o.plan.Period)))
	})
}

// passed reports whether some events have recorded a reading beyond a rule's limit.
func passed(r *danger.Rule, events []alarm.Event) bool {
	return slices.ContainsFunc(events, func(ev alarm.Event) bool { return ev.Measure != nil && r.Passes(ev.Measure.Peak) })
}

// reached reports whether an episode has shown what a rule's limit asks for. No peak shows a rise, so that takes a rise rule that was met.
func (o *dangerMonitor) reached(l evaluation, r *danger.Rule, e *alarm.Episode) bool {
	if r.Rise == nil {
		return passed(r, e.Events)
	}
	return slices.ContainsFunc(e.Events, func(ev alarm.Event) bool {
		if ev.Step != alarm.Raise || ev.Measure == nil || ev.Measure.Unmet {
			return false
		}
		met := o.judgedBy(l, &ev)
		return met != nil && met.Kind == r.Kind && met.Rise != nil && max(*met.Rise, ev.Measure.Rise) >= *r.Rise
	})
}

// handOverChanged looks at each standing name whose rule has changed since it was raised. Any other rule for the old measure may be the old
// one renamed. If that is undecided it stands as well, unmet, until it ends as any other does. Without that the name's new rule would lower or end the danger.
func (o *dangerMonitor) handOverChanged(l evaluation, rules []*danger.Rule) {
	if open := o.logOf(l.subregion).Latest(api.Danger); open != nil {
		o.handOver(l, open, rules, func(last *alarm.Event) *danger.Rule { return o.changedFrom(l, last, ruleNamed(rules, last.Cause)) })
	}
}

// undoVoid brings back what stood when some rules were applied that have turned out void, if the true ones could not have ended it.
func (o *dangerMonitor) undoVoid(l evaluation, rules []*danger.Rule) {
	state := &o.reviews[l.subregion-o.owned.First]
	if state.voidFrom == 0 {
		return
	}
	for _, e := range o.logOf(l.subregion).Episodes() {
		if e.Kind == api.Danger && e.Opened <= state.voidFrom && !e.Cleared() {
			o.handOver(l, &alarm.AsOf([]alarm.Episode{e}, state.voidFrom)[0], rules, func(last *alarm.Event) *danger.Rule { return o.judgedBy(l, last) })
		}
	}
	state.voidFrom = 0
}

// handOver has the undecided rules inherit each danger that stands in an episode. former returns the rule that raised one, or nil to leave it alone.
func (o *dangerMonitor) handOver(l evaluation, e *alarm.Episode, rules []*danger.Rule, former func(last *alarm.Event) *danger.Rule) {
	// The gravest goes first, since a rule has only one heir's level.
	for _, f := range slices.SortedStableFunc(slices.Values(e.Standing), func(a, b alarm.Finding) int { return cmp.Compare(b.Level, a.Level) }) {
		last := e.LastRaise(f.Cause)
		old := former(last)
		for _, r := range rules {
			if old != nil && *likeOf(r) == *likeOf(old) && o.undecided(l, r, e, last) {
				o.record(l.subregion, heir(l, last, r, o.rules.read()))
			}
		}
	}
}

// changedFrom returns the rule by which a Raise was judged, if its name now has another. It leaves alone
// what another replica raised under rules that this one has yet to read.
func (o *dangerMonitor) changedFrom(l evaluation, last *alarm.Event, now *danger.Rule) *danger.Rule {
	if now == nil || last.Measure == nil || last.Measure.Rules > o.rules.read() || reflect.DeepEqual(last.Measure.Rule, &now.Threshold) {
		return nil
	}
	if old := o.judgedBy(l, last); old != nil && !reflect.DeepEqual(old.Threshold, now.Threshold) {
		return old
	}
	return nil
}

// judgedBy returns the rule of a Raise, or nil. An earlier release's is looked up in the edition that it names.
func (o *dangerMonitor) judgedBy(l evaluation, ev *alarm.Event) *danger.Rule {
	if ev.Measure == nil {
		return nil
	}
	return cmp.Or(o.recorded(ev), ruleNamed(o.rules.asOf(ev.Measure.Rules).In(l.subregion), ev.Cause))
}

// recorded returns the rule that a Raise has with it, or nil.
func (o *dangerMonitor) recorded(ev *alarm.Event) *danger.Rule {
	if ev.Measure.Rule == nil {
		return nil
	}
	r, err := danger.Restore(o.plan, *ev.Measure.Rule)
	if err != nil {
		return nil
	}
	return r
}

// unedited reports whether a rule of any edition is in force as it was.
func (o *dangerMonitor) unedited(s int, r *danger.Rule) bool {
	now := ruleNamed(o.rules.current().In(s), r.Name)
	return now == r || now != nil && reflect.DeepEqual(now.Threshold, r.Threshold)
}

// standsAs returns the Raise by which the danger of a rule of any edition stands in an episode, or nil.
// After an edit that may be under the name of its heir, or under one that has been taken away.
func (o *dangerMonitor) standsAs(s int, r *danger.Rule, e *alarm.Episode) (found *alarm.Event) {
	if e == nil {
		return nil
	}
	rules, former := o.rules.current().In(s), !o.unedited(s, r) && e.LastRaise(r.Name) != nil
	for _, f := range e.Standing {
		switch last := e.LastRaise(f.Cause); {
		case !last.IsLike(likeOf(r)):
		case f.Cause == r.Name:
			return last
		case (former || ruleNamed(rules, f.Cause) == nil) && (found == nil || last.Level >= found.Level):
			found = last
		}
	}
	return found
}

// heir repeats a Raise under another rule's name, and is no graver than either.
func heir(l evaluation, last *alarm.Event, r *danger.Rule, rules uint64) *alarm.Event {
	f, m := last.Finding, *last.Measure
	f.Cause, f.Level, m.Rules, m.Rule, m.Unmet = r.Name, min(f.Level, levelOf(r)), rules, new(r.Threshold), true
	m.Risen = 0 // or it would rest anew
	return &alarm.Event{At: l.date, Step: alarm.Raise, During: l.window(), Finding: f, Measure: &m}
}

func ruleNamed(rules []*danger.Rule, name string) *danger.Rule {
	if i := slices.IndexFunc(rules, func(r *danger.Rule) bool { return r.Name == name }); i >= 0 {
		return rules[i]
	}
	return nil
}
