package ledger

import (
	"example.com/levee/api"
	"example.com/levee/internal/proto/roster"
)

// Filter narrows a query to some sensors, or to a length of levee. Its zero
// value lets everything through.
//
// Only a delivered reading has an authentic position finer than its subregion,
// so KM never rules out a slot that is missing.
type Filter struct {
	Sensors api.SensorSet
	KM      *api.KMRange
}

func (f *Filter) isZero() bool { return len(f.Sensors) == 0 && f.KM == nil }

func (f *Filter) wants(id roster.SensorID) bool {
	return len(f.Sensors) == 0 || f.Sensors.Contains(int(id))
}

// narrow returns the rows of a page of subregion s that pass.
func (f *Filter) narrow(plan *roster.Plan, s int, rs rows) (passed rows) {
	if f.isZero() {
		return rs
	}
	for _, r := range rs {
		if f.wants(r.key().sensor()) && (f.KM == nil || f.KM.Contains(plan.KM(s, r.x()))) {
			passed = append(passed, r)
		}
	}
	return passed
}
