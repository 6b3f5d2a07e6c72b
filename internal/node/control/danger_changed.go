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

// endTakenAway ends a rule that an operator has taken away, once each rule for its
// measure stands or is known not to be met. One of them may be the same under another name, which missing data must not end.
// Meanwhile it lapses, since nothing watches its danger any more, and it must not pass for the next.
func (o *dangerMonitor) endTakenAway(l evaluation, open *alarm.Episode, name string, rules []*danger.Rule) {
	key, last := standingRule{l.subregion, name}, open.LastRaise(name)
	undecided := func(r *danger.Rule) bool { return o.undecided(l, r, last) }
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

// undecided reports whether a rule may be met by the danger that a Raise has shown, and does not yet stand as gravely as that would make it.
func (o *dangerMonitor) undecided(l evaluation, r *danger.Rule, last *alarm.Event) bool {
	if peak := last.Measure.Peak; peak != nil && peak.Kind != r.Kind {
		return false
	}
	if open := o.logOf(l.subregion).Standing(api.Danger, r.Name); open != nil {
		if open.LastRaise(r.Name).Level >= min(last.Level, levelOf(r)) {
			return false
		}
	}
	silent := o.silentFor(l, r)
	return !l.clear || !r.RuledOut(o.read(l.subregion, r, r.Window(), watermarkAt(o.plan, l.present)), silent) ||
		!o.watched(l, r, last.KM) || o.mayCross(l, r, last.KM, silent)
}

// handOverChanged looks at each standing name whose rule has changed since it was raised. Any other rule for the old measure may be the old
// one renamed. If that is undecided it stands as well, unmet, until it ends as any other does. Without that the name's new rule would lower or end the danger.
func (o *dangerMonitor) handOverChanged(l evaluation, rules []*danger.Rule) {
	open := o.logOf(l.subregion).Latest(api.Danger)
	if open == nil {
		return
	}
	// The gravest goes first, since a rule has only one heir's level.
	standing := slices.SortedStableFunc(slices.Values(open.Standing), func(a, b alarm.Finding) int { return cmp.Compare(b.Level, a.Level) })
	for _, f := range standing {
		last := open.LastRaise(f.Cause)
		old := o.changedFrom(l, last, ruleNamed(rules, f.Cause))
		for _, r := range rules {
			if old != nil && *likeOf(r) == *likeOf(old) && o.undecided(l, r, last) {
				o.record(l.subregion, heir(l, last, r, o.rules.read()))
			}
		}
	}
}

// changedFrom returns the rule by which a Raise was judged, if its name now has another.
func (o *dangerMonitor) changedFrom(l evaluation, last *alarm.Event, now *danger.Rule) *danger.Rule {
	if now == nil || last.Measure == nil || last.Measure.Rules >= o.rules.read() {
		return nil
	}
	if old := ruleNamed(o.rules.asOf(last.Measure.Rules).In(l.subregion), last.Cause); old != nil && !reflect.DeepEqual(old.Threshold, now.Threshold) {
		return old
	}
	return nil
}

// madeGraver reports whether an edit has raised a standing rule's level, and the alarm has had a reading beyond its limit.
// Otherwise a rule that stands below its level becomes graver only by being met.
func (o *dangerMonitor) madeGraver(l evaluation, r *danger.Rule, open *alarm.Episode) bool {
	last, peak := open.LastRaise(r.Name), open.Peak()
	if peak != nil && peak.Kind == r.Kind && (r.Above != nil && peak.Value <= *r.Above || r.Below != nil && peak.Value >= *r.Below) {
		return false
	}
	old := o.changedFrom(l, last, r)
	return !last.Measure.Unmet || old != nil && levelOf(old) < levelOf(r)
}

// heir repeats a Raise under another rule's name, and is no graver than either.
func heir(l evaluation, last *alarm.Event, r *danger.Rule, rules uint64) *alarm.Event {
	f, m := last.Finding, *last.Measure
	f.Cause, f.Level, m.Rules, m.Unmet = r.Name, min(f.Level, levelOf(r)), rules, true
	return &alarm.Event{At: l.date, Step: alarm.Raise, During: l.window(), Finding: f, Measure: &m}
}

func ruleNamed(rules []*danger.Rule, name string) *danger.Rule {
	if i := slices.IndexFunc(rules, func(r *danger.Rule) bool { return r.Name == name }); i >= 0 {
		return rules[i]
	}
	return nil
}
