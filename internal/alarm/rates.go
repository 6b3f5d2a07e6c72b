package alarm

import (
	"fmt"
	"slices"

	"example.com/levee/api"
)

// rates is what an episode has recorded of how fast one measure changes.
type rates struct {
	kind          string
	rise          float64
	fastest, last *api.LocalRate
}

// withRatesOf returns a copy of a list, which has taken in a Measure with a peak.
func withRatesOf(m *Measure, all []rates) []rates {
	all = slices.Clone(all)
	i := slices.IndexFunc(all, func(r rates) bool { return r.kind == m.Peak.Kind })
	if i < 0 {
		i, all = len(all), append(all, rates{kind: m.Peak.Kind})
	}
	r := &all[i]
	r.rise, r.fastest = max(r.rise, m.Rise), faster(r.fastest, m.Rate)
	if m.Rate != nil && (r.last == nil || m.Rate.To >= r.last.To) {
		r.last = m.Rate
	}
	return all
}

// faster returns the fastest rise so far, given one more rate. Either may be nil.
func faster(fastest, r *api.LocalRate) *api.LocalRate {
	if r != nil && r.Direction == api.Rising && (fastest == nil || r.Beats(&fastest.Rate)) {
		return r
	}
	return fastest
}

// describeRates fills in the rates of an alarm that has a peak, and adds them to its detail.
func (in Incident) describeRates(a *api.Alarm) {
	for i := range in {
		var last *api.LocalRate
		for _, r := range in[i].sum.rates {
			if r.kind == a.Peak.Kind {
				a.Rise, a.Fastest, last = max(a.Rise, r.rise), faster(a.Fastest, r.fastest), r.last
			}
		}
		// A danger that is over, or was found late, does not say how the water stands.
		if last != nil && in[i].Open() && in[i].Kind == api.Danger && (a.Rate == nil || last.Beats(&a.Rate.Rate)) {
			a.Rate = last
		}
	}
	if a.Fastest != nil {
		a.Rise = max(a.Rise, a.Fastest.PerMinute)
	}
	unit := api.Units[a.Peak.Kind]
	if r := a.Rate; r != nil {
		a.Detail += fmt.Sprintf(" The readings at km %v were %s.", &r.KM, r.Text(unit))
	}
	if r := a.Fastest; r != nil && r != a.Rate {
		a.Detail += fmt.Sprintf(" At their fastest, those at km %v were %s.", &r.KM, r.Text(unit))
	}
}
