package query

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

// IsZero reports whether the filter lets everything through.
func (f *Filter) IsZero() bool { return len(f.Sensors) == 0 && f.KM == nil }

// Wants reports whether a sensor's slots may pass.
func (f *Filter) Wants(id roster.SensorID) bool {
	return len(f.Sensors) == 0 || f.Sensors.Contains(int(id))
}
