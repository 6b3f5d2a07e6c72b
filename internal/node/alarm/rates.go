package alarm

import (
	"fmt"

	"example.com/levee/api"
)

// describeRates fills in the rates of an alarm that has a peak, and adds them to its reason.
func (in Incident) describeRates(a *api.Alarm) {
	for i := range in {
		var last *api.LocalRate
		for _, ev := range in[i].Events {
			m := ev.Measure
			if m == nil || m.Peak == nil || m.Peak.Kind != a.Peak.Kind {
				continue
			}
			a.Rise = max(a.Rise, m.Rise)
			if r := m.Rate; r != nil && r.Direction == api.Rising && (a.Fastest == nil || r.Beats(&a.Fastest.Rate)) {
				a.Fastest = r
			}
			if m.Rate != nil && (last == nil || m.Rate.To >= last.To) {
				last = m.Rate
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
		a.Reason += fmt.Sprintf(" The readings at km %v were %s.", &r.KM, r.Text(unit))
	}
	if r := a.Fastest; r != nil && r != a.Rate {
		a.Reason += fmt.Sprintf(" At their fastest, those at km %v were %s.", &r.KM, r.Text(unit))
	}
}
