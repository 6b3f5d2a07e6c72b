package watch

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/alarm"
	"example.com/levee/internal/alarm/danger"
)

// Readings that are carried out of an outage have no place, so a rule that they meet is raised for the whole subregion.
// An alarm's km covers all its rules, and only the gravest are renewed as time passes. So each is renewed once the places are known.

// lackPlaces reports whether some readings were carried and have no place.
func lackPlaces(readings []danger.Reading) bool {
	return slices.ContainsFunc(readings, func(h danger.Reading) bool { return h.Carried && !h.Placed })
}

// wasUnplaced reports whether a Raise's km rests on such readings.
func wasUnplaced(raise *alarm.Event) bool { return raise.Measure != nil && raise.Measure.Unplaced }

// trusted returns a rate, unless it is a fall that was not seen clearly. The readings that are missing could be the high ones.
func trusted(r *api.LocalRate, seenClearly bool) *api.LocalRate {
	if r != nil && r.Direction == api.Falling && !seenClearly {
		return nil
	}
	return r
}
