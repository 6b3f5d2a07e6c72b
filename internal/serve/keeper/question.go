package keeper

import (
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/proto/roster"
)

// An answer looks back for window, or as far as its danger needs, up to longestWindow.
const window, longestWindow = 10 * time.Minute, 24 * time.Hour

func before(t api.Time, by time.Duration) api.Time { return api.TimeOf(t.UTC().Add(-by)) }

// Until gives a query the window that ends with an action. It is fixed, so that an inquiry can ask the same again.
func Until(q api.Query, at api.Time) api.Query {
	q.From, q.To = before(at, window), at
	return q
}

// About returns the question for an action on an alarm. It covers wherever that has been, or the whole levee if it has no place.
// A danger asks for the readings beyond the mildest limit of the rules that it met in its peak's measure. Any other alarm asks for alarming pressure.
func About(plan *roster.Plan, in alarm.Incident, at api.Time) api.Query {
	var a api.Alarm
	if len(in) > 0 { // a repeat covers nothing if a slow clock dated its first try
		a = in.Alarm()
	}
	q := Until(api.Query{Kind: roster.Pressure.String(), Subregions: a.Affected}, at)
	if a.Kind != api.Danger {
		q.Above = plan.Scales[roster.Pressure].Normal.Limits().High
		return q
	}
	if a.Peak != nil {
		q.Kind = a.Peak.Kind
	}
	over, rises := time.Duration(0), false
	for i := range in {
		for _, ev := range in[i].Events {
			if ev.Measure == nil || ev.Measure.Rule == nil || ev.Measure.Rule.Kind != q.Kind {
				continue
			}
			rule := ev.Measure.Rule
			over, rises = max(over, time.Duration(rule.Over)), rises || rule.Rise != nil
			if rule.Above != nil && (q.Above == nil || *rule.Above < *q.Above) {
				q.Above = rule.Above
			}
			if rule.Below != nil && (q.Below == nil || *rule.Below > *q.Below) {
				q.Below = rule.Below
			}
		}
	}
	if rises || q.Above != nil && q.Below != nil { // no one range has what met the rules
		q.Above, q.Below = nil, nil
	}
	began := at
	if a.During != nil {
		began = a.During.From
	}
	if a.Late && a.Peak != nil && a.Peak.Time <= before(at, longestWindow) && a.During.To < q.From {
		// The last day would pass for a calm answer about this danger.
		q.To = min(a.During.To, before(a.Peak.Time, -longestWindow/2))
	}
	q.From = max(min(q.From, before(began, over)), before(q.To, longestWindow))
	return q
}
