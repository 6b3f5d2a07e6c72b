package control

import (
	"fmt"
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
	"example.com/levee/internal/proto/roster"
)

// An alarm can stay open long after its water has gone, and one rule can be met in two places.
// So an open alarm asks again for any danger that is not the one which it has been showing.

// watchLapse records that a standing rule's danger has gone, as far as the readings that are known can show.
// A captured node can keep the view from ever being clear for long, so enough calm readings will do instead.
func (o *dangerMonitor) watchLapse(l evaluation, r *danger.Rule, open *alarm.Episode, met bool) {
	key := standingRule{l.subregion, r.Name}
	if met || open.Lapsed(r.Name) || !o.looksCalm(l, r) {
		delete(o.lapsing, key)
		return
	}
	began, found := o.lapsing[key]
	switch last := open.LastRaise(r.Name); {
	case !found || began.raised != last.At && !last.Measure.Unmet:
		o.lapsing[key] = calm{since: l.now, raised: last.At}
	case l.now.Sub(began.since) >= calmFor:
		o.record(l.subregion, &alarm.Event{At: l.date, Step: alarm.Lapse, During: l.window(), Finding: alarm.Finding{Kind: api.Danger, Cause: r.Name}})
	}
}

func (o *dangerMonitor) looksCalm(l evaluation, r *danger.Rule) bool {
	heard := o.read(l.subregion, r, r.Window(), watermarkAt(o.plan, l.present))
	return r.Ceased(heard, 0) && (l.clear || l.awake && float64(len(heard)) >= danger.Usual(o.plan, l.subregion, r.Measures, r.Window())/3)
}

// likeOf returns a peak of the measure and direction that a rule is about.
func likeOf(r *danger.Rule) *api.Peak { return &api.Peak{Kind: r.Kind, Low: r.Below != nil} }

// newsOf says whether a rule that is met shows a danger which an open episode is not showing. If the episode
// is showing one like it, that takes readings which meet the rule by themselves in another place, which is spread.
func (o *dangerMonitor) newsOf(l evaluation, r *danger.Rule, open *alarm.Episode) (news bool, spread api.KMRange) {
	shown := open.Showing(levelOf(r), likeOf(r))
	if len(shown) == 0 {
		return true, api.KMRange{}
	}
	away := o.read(l.subregion, r, r.Window(), l.present)
	if !o.discount(l.subregion, r, away, shown) || !r.MetWith(away, o.neighbour(l.subregion, r, l.present)) {
		return false, api.KMRange{}
	}
	return true, r.Where(o.plan, l.subregion, away)
}

// tellSpread records each part of a backlog's spell in which the rule was met away from the places that have been told of.
func (o *dangerMonitor) tellSpread(l evaluation, e *edition, r *danger.Rule, spell *danger.Spell) {
	s, log := l.subregion, o.logOf(l.subregion)
	if l.present.Sub(spell.First) <= o.lateAfter()+o.plan.Period {
		return // it was judged as it came
	}
	shown, _ := log.PlacesTold(levelOf(r), likeOf(r), alarm.Span{From: spell.First, To: spell.Last})
	away := slices.Clone(spell.All)
	if len(shown) == 0 || !o.discount(s, r, away, shown) {
		return
	}
	others, _ := r.Spells(away, spell.First-1, spell.Last, 0, func(end roster.Time) danger.Neighbour { return o.neighbour(s, r, end) })
	for _, other := range others {
		during, km := alarm.Span{From: other.First, To: other.Last}, o.extent(s, r, other.Worst)
		_, round := log.PlacesTold(levelOf(r), likeOf(r), during)
		m := &alarm.Measure{Peak: r.Peak(o.plan, s, other.All), Rules: e.applied.Revision, Stirring: roster.Span{First: s, Last: s}}
		o.record(s, &alarm.Event{At: l.date, Step: alarm.Raise, Round: round, During: during, Measure: m, Finding: alarm.Finding{
			Kind: alarm.LateDanger, Cause: r.Name, Reason: r.Explain(s, other.Worst) + newAt(km), KM: km, Extent: alarm.DangerExtent(r.Level, m.Peak)}})
	}
}

func newAt(km api.KMRange) string { return fmt.Sprintf(" The danger at km %v is new.", &km) }

// discount makes the readings near some places calm. It reports false for a rule that has no place, but is of the whole subregion.
func (o *dangerMonitor) discount(s int, r *danger.Rule, readings []danger.Reading, places []api.KMRange) bool {
	r.Discount(readings, o.near(s, r, places...))
	return r.Rise == nil
}

// extent returns the place that stands out most in a window. It widens that for
// as long as the readings away from it are, among themselves, half way to meeting the rule.
func (o *dangerMonitor) extent(s int, r *danger.Rule, window []danger.Reading) api.KMRange {
	km := r.Where(o.plan, s, window)
	for before := (api.KMRange{}); km != before && r.Rise == nil; {
		before = km
		if away := slices.DeleteFunc(slices.Clone(window), o.near(s, r, km)); r.HalfMet(away) {
			km = km.Join(r.Where(o.plan, s, away))
		}
	}
	return km
}

// near returns a test for the readings that may belong to the danger in some places.
func (o *dangerMonitor) near(s int, r *danger.Rule, places ...api.KMRange) func(danger.Reading) bool {
	margin := max(r.Within, o.plan.Range) / 1000
	return func(h danger.Reading) bool {
		km := o.plan.KM(s, h.X)
		return !h.Placed || slices.ContainsFunc(places, func(p api.KMRange) bool { return p.From-margin <= km && km <= p.To+margin })
	}
}
