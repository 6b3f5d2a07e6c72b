package control

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/danger"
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

// newsOf says whether a rule that is met shows a danger which an open episode is not showing. If the episode
// is showing one like it, that takes readings which meet the rule by themselves in another place, which is spread.
func (o *dangerMonitor) newsOf(l evaluation, r *danger.Rule, open *alarm.Episode) (news bool, spread api.KMRange) {
	shown := open.Showing(levelOf(r), &api.Peak{Kind: r.Kind, Low: r.Below != nil})
	if len(shown) == 0 {
		return true, api.KMRange{}
	}
	if r.Rise != nil {
		return false, api.KMRange{} // it is of the whole subregion
	}
	away := o.read(l.subregion, r, r.Window(), l.present)
	r.Discount(away, o.near(l.subregion, r, shown...))
	if !r.MetWith(away, o.neighbour(l.subregion, r, l.present)) {
		return false, api.KMRange{}
	}
	return true, r.Where(o.plan, l.subregion, away)
}

// extentOf widens the place that stands out most, for as long as the readings away from it are, among themselves, half way to meeting the rule.
func (o *dangerMonitor) extentOf(l evaluation, r *danger.Rule, km api.KMRange) api.KMRange {
	for before := (api.KMRange{}); km != before && r.Rise == nil; {
		before = km
		if away := slices.DeleteFunc(o.read(l.subregion, r, r.Window(), l.present), o.near(l.subregion, r, km)); r.HalfMet(away) {
			km = km.Join(r.Where(o.plan, l.subregion, away))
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
