package alarm

import (
	"fmt"

	"example.com/levee/api"
)

// SetRate records a rate, which may be nil.
func (m *Measure) SetRate(r *api.LocalRate) {
	if m.Rate, m.Rise = r, 0; r != nil && r.Direction == api.Rising {
		m.Rise = r.PerMinute
	}
}

// describeRates fills in the rates of an alarm that has a peak, and adds them to its reason.
func (in Incident) describeRates(a *api.Alarm) {
	for i := range in {
		var last *api.LocalRate
		for _, ev := range in[i].Events {
			m := ev.Measure
			if m == nil || m.Peak == nil || m.Peak.Kind != a.Peak.Kind {
				continue
			}
			if m.Rise > a.Rise {
				a.Rise, a.Fastest = m.Rise, m.Rate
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
	unit := api.Units[a.Peak.Kind]
	if r := a.Rate; r != nil {
		a.Reason += fmt.Sprintf(" The readings at km %v were %s.", &r.KM, r.Text(unit))
	}
	if r := a.Fastest; r != nil && r != a.Rate {
		a.Reason += fmt.Sprintf(" At their fastest, those at km %v were %s.", &r.KM, r.Text(unit))
	}
}
