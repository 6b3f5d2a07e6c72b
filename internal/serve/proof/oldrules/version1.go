// Package oldrules has the ledger's rules as they were when older proofs were signed.
// A proof is verified by the rules of its own version.
package oldrules

import (
	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/roster"
)

// Version1 has an empty ledger answer as it did for a proof of version 1,
// under that proof's orders. They are in order of time for each sensor.
func Version1(l *ledger.Ledger, plan *roster.Plan, orders []ledger.OrderV1) {
	v := version1{plan, map[roster.SensorID][]ledger.OrderV1{}}
	for _, o := range orders {
		v.orders[o.Sensor] = append(v.orders[o.Sensor], o)
		if !o.Retire {
			l.Obey(o.Upgrade(plan, true)) // or queries would pass over a spare
		}
	}
	rules := version2
	rules.AnyDistance, rules.Excused = true, v.excused
	l.Override(rules)
}

type version1 struct {
	plan   *roster.Plan
	orders map[roster.SensorID][]ledger.OrderV1
}

// excused returns what version 1 did not charge of a silence. One that had not ended went no
// further than one subregion from where the sensor was last heard, and a retirement
// excused all of the silence in which it was ordered.
func (v version1) excused(q ledger.Silence, s int) (first, last roster.Period) {
	if !q.Ended && (s < q.Origin-1 || s > q.Origin+1) {
		return 0, roster.MaxPeriods
	}
	first, last = roster.MaxPeriods, roster.MaxPeriods
	if v.plan.Spare(q.Sensor) && q.First == 0 {
		first = 0
	}
	for _, o := range v.orders[q.Sensor] {
		if o.Retire && q.First <= o.Heard+1 && o.Heard < q.Last {
			first, last = o.Heard+1, roster.MaxPeriods
		} else if !o.Retire && first < roster.MaxPeriods {
			last = min(last, max(first-1, v.plan.LastDue(q.Sensor, o.At)))
		}
	}
	return first, last
}
