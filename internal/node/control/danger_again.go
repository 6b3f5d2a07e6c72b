package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// An alarm can stay open long after its water has gone, and one rule can be met in two places.
// So an open alarm asks again for any danger that is not the one which it has been showing.

const (
	// quietFor is longer than the gaps between the trains of one flood.
	quietFor = 3 * time.Minute
	// A calm that is found in a backlog must be longer than one that is seen in time, so that the two cannot differ on the same readings.
	calmInHindsight, calmStep = 3 * calmFor, 10 * time.Second
)

// watchLapse records that a standing rule's danger has gone, as far as the readings that are known can show.
// A captured node can keep the view from ever being clear for long, so enough calm readings will do instead.
func (o *dangerMonitor) watchLapse(l evaluation, r *danger.Rule, open *alarm.Episode, met bool) {
	key := standingRule{l.subregion, r.Name}
	if met || open.Lapsed(r.Name) || !o.looksCalm(l, r) {
		delete(o.lapsing, key)
		return
	}
	o.lapse(l, open, r.Name)
}

// lapse records that once it has been asked to for calmFor.
func (o *dangerMonitor) lapse(l evaluation, open *alarm.Episode, name string) {
	key := standingRule{l.subregion, name}
	began, found := o.lapsing[key]
	switch last := open.LastRaise(name); {
	case !found || began.raised != last.At && !last.Measure.Unmet:
		o.lapsing[key] = calm{since: l.now, raised: last.At}
	case l.now.Sub(began.since) >= calmFor:
		o.record(l.subregion, &alarm.Event{At: l.date, Step: alarm.Lapse, During: l.window(), Finding: alarm.Finding{Kind: api.Danger, Cause: name}})
	}
}

func (o *dangerMonitor) looksCalm(l evaluation, r *danger.Rule) bool {
	heard := o.read(l.subregion, r, r.Window(), watermarkAt(o.plan, l.present))
	return r.Ceased(heard, 0) && (l.clear || l.awake && !o.thin(l.subregion, r, heard))
}

// thin reports whether a rule's window has too few readings to show a calm.
func (o *dangerMonitor) thin(s int, r *danger.Rule, heard []danger.Reading) bool {
	return float64(len(heard)) < danger.Usual(o.plan, s, r.Measures, r.Window())/3
}

// likeOf returns a peak of the measure and direction that a rule is about.
func likeOf(r *danger.Rule) *api.Peak { return &api.Peak{Kind: r.Kind, Low: r.Below != nil} }

// class is the dangers in a subregion that one acknowledgement can cover: those of one measure and direction, up to a level.
type class struct {
	subregion, level int
	like             api.Peak
}

func classOf(s int, r *danger.Rule) class { return class{s, levelOf(r), *likeOf(r)} }

// rulesLike returns the rules of an edition whose dangers cover that of one of them.
func rulesLike(e *edition, s int, r *danger.Rule) []*danger.Rule {
	return slices.DeleteFunc(slices.Clone(e.In(s)), func(o *danger.Rule) bool { return levelOf(o) < levelOf(r) || *likeOf(o) != *likeOf(r) })
}

// newsOf says whether a rule that is met shows a danger which an open episode is not showing. If the episode
// is showing one like it, that takes readings which meet the rule by themselves in another place, which is spread.
func (o *dangerMonitor) newsOf(l evaluation, r *danger.Rule, open *alarm.Episode) (news bool, spread api.KMRange) {
	s, shown := l.subregion, open.Showing(levelOf(r), likeOf(r))
	if len(shown) == 0 || o.returnsUnseen(l, r, open) || o.followsUnseen(l, r) || o.followsRestore(s, r, l.present) {
		return true, api.KMRange{}
	}
	away := o.read(s, r, r.Window(), l.present)
	// A rise has no place, and nor has a carried reading. What they newly show may be anywhere.
	if (r.Rise != nil || slices.ContainsFunc(away, isCarried)) && open.Lapsed(r.Name) && !o.coverHalf(s, shown) {
		return true, api.KMRange{}
	} else if r.Rise != nil {
		return false, api.KMRange{}
	}
	if r.Discount(away, o.near(s, r, shown...)); !r.MetWith(away, o.neighbour(s, r, l.present)) {
		return false, api.KMRange{}
	}
	return true, r.Where(o.plan, s, away)
}

// watchQuiet notes for how long nothing that is known has come near to a standing rule, however little that is. A long quiet is kept until the rule is met.
func (o *dangerMonitor) watchQuiet(l evaluation, r *danger.Rule, met bool) {
	if met || !l.awake {
		delete(o.quiet, standingRule{l.subregion, r.Name})
	} else {
		o.noteQuiet(l.subregion, r, l.present, false)
	}
}

// noteQuiet takes in the window that ends at a given time.
func (o *dangerMonitor) noteQuiet(s int, r *danger.Rule, end roster.Time, met bool) {
	key := standingRule{s, r.Name}
	switch quiet := o.quiet[key]; {
	case !met && (r.Rise != nil || !r.HalfMet(o.read(s, r, r.Window(), end))):
		o.quiet[key] = alarm.Span{From: cmp.Or(quiet.From, end), To: end}
	case quiet.To.Sub(quiet.From) < quietFor:
		delete(o.quiet, key)
	}
}

// recallQuiet has a process that has started or been paused take from the ledger what watchQuiet would have noted since operators were last asked.
func (o *dangerMonitor) recallQuiet(l evaluation, rules []*danger.Rule) {
	s, log, was := l.subregion, o.logOf(l.subregion), o.awake[l.subregion]
	if o.awake[s] = l.awake; was || !l.awake {
		return
	}
	for _, r := range rules {
		if log.Standing(api.Danger, r.Name) == nil {
			continue
		}
		delete(o.quiet, standingRule{s, r.Name})
		from := max(log.LastAskedAbout(levelOf(r), likeOf(r), l.present), l.present.Add(-min(unseenWithin, o.plan.Retention-r.Window())))
		read, step := o.readFrom(s), max(r.Window()/8, time.Second)
		for t := from.Add(step); t < l.present; t = t.Add(step) {
			if o.plan.PeriodAt(t) >= read {
				o.noteQuiet(s, r, t, o.met(s, r, o.read(s, r, r.Window(), t), t))
			}
		}
	}
}

// returnsUnseen reports whether readings are being carried out of an outage again, after none had been for long.
// Calm ones are never carried, so that is all that can be seen of one flood's end and the next one's beginning.
func (o *dangerMonitor) returnsUnseen(l evaluation, r *danger.Rule, open *alarm.Episode) bool {
	all := alarm.Span{To: roster.Never}
	for _, other := range rulesLike(o.rules.current(), l.subregion, r) {
		if quiet, found := o.quiet[standingRule{l.subregion, other.Name}]; found {
			all = alarm.Span{From: max(all.From, quiet.From), To: min(all.To, quiet.To)}
		} else if !open.Lapsed(other.Name) {
			return false
		}
	}
	return all.From != 0 && all.To.Sub(all.From) >= quietFor && o.logOf(l.subregion).LastAskedAbout(levelOf(r), likeOf(r), l.present) < all.From &&
		slices.ContainsFunc(o.read(l.subregion, r, r.Window(), l.present), isCarried)
}

func isCarried(h danger.Reading) bool { return h.Carried }

// followsCalm reports whether a backlog shows a calm before a spell, since which nobody has been asked about
// such a danger. If not, unsure says that too few of that time's readings have come.
func (o *dangerMonitor) followsCalm(s int, e *edition, r *danger.Rule, spell *danger.Spell) (follows, unsure bool) {
	asked, rules, calmTo := o.logOf(s).LastAskedAbout(levelOf(r), likeOf(r), spell.Last), rulesLike(e, s, r), spell.First
	for t := spell.First.Add(-calmStep); t > max(asked, spell.First.Add(-reviewAtOnce)); t = t.Add(-calmStep) {
		if o.met(s, r, o.read(s, r, r.Window(), t), t) {
			break // this is an earlier spell, or more of the same
		}
		for _, other := range rules {
			heard := o.read(s, other, other.Window(), t)
			if thin := o.thin(s, other, heard); thin || !other.Ceased(heard, 0) {
				calmTo, unsure = t, unsure || thin
				break
			}
		}
		if calmTo.Sub(t) >= calmInHindsight {
			return true, false
		}
	}
	return false, unsure
}

// tellSpread records each part of a backlog's spell in which the rule was met away from the places that were being shown.
func (o *dangerMonitor) tellSpread(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell) {
	s, log := l.subregion, o.logOf(l.subregion)
	shown, _ := log.PlacesTold(levelOf(r), likeOf(r), alarm.Span{From: spell.First, To: spell.Last})
	for _, other := range o.spellsAway(s, r, spell, shown) {
		if o.judgedAsItCame(l, spell) && o.raiseSpread(l, r, &other) {
			continue
		}
		during, places := alarm.Span{From: other.First, To: other.Last}, o.places(s, r, other.Worst)
		km := hull(places)
		_, round := log.PlacesTold(levelOf(r), likeOf(r), during)
		m := o.measureOf(s, e, r, &other)
		o.record(s, &alarm.Event{At: l.date, Step: alarm.Raise, Round: round, During: during, Measure: m, Places: several(places), Finding: alarm.Finding{
			Kind: alarm.LateDanger, Cause: r.Name, Reason: r.Explain(s, other.Worst) + newAt(km), KM: km, Extent: alarm.DangerExtent(r.Level, m.Peak)}})
	}
}

// raiseSpread judges a recent window as if in time. Its readings may have been too late for a look at the present, which goes back only as far as the rule.
// It reports whether it could, which takes an open episode and a rule that is still in force.
func (o *dangerMonitor) raiseSpread(l evaluation, r *danger.Rule, spell *danger.Spell) bool {
	log := o.logOf(l.subregion)
	open := log.Latest(api.Danger)
	if open == nil || !open.Open() || !o.unedited(l.subregion, r) {
		return false
	}
	l.present = spell.Last
	if news, spread := o.newsOf(l, r, open); spread != (api.KMRange{}) || news && log.LastAskedAbout(levelOf(r), likeOf(r), spell.Last) < spell.First {
		o.raise(l, r)
	}
	return true
}

// spellsAway returns those that are left of one, without the readings of the places that were being shown.
func (o *dangerMonitor) spellsAway(s int, r *danger.Rule, spell *danger.Spell, shown []alarm.Place) []danger.Spell {
	var lengths []api.KMRange
	for _, p := range shown {
		lengths = append(lengths, p.KM)
	}
	switch {
	case len(shown) == 0 || r.Rise != nil && o.coverHalf(s, lengths):
		return nil
	case r.Rise != nil:
		return []danger.Spell{*spell}
	}
	away := slices.Clone(spell.All)
	r.Discount(away, func(h danger.Reading) bool {
		return slices.ContainsFunc(shown, func(p alarm.Place) bool {
			return p.From.Add(-r.Window()) <= h.Taken && h.Taken <= p.To && o.near(s, r, p.KM)(h)
		})
	})
	spells, _ := r.Spells(away, spell.First-1, spell.Last, 0, func(end roster.Time) danger.Neighbour { return o.neighbour(s, r, end) })
	return spells
}

func newAt(km api.KMRange) string { return fmt.Sprintf(" The danger at km %v is new.", &km) }
