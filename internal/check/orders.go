package check

import (
	"slices"

	"example.com/levee/api"
)

// orders holds the times at which operators retired and enrolled one sensor.
type orders struct{ retired, enrolled []api.Time }

func (h *history) act(a api.Action) {
	switch role, id := named(a.Subject); {
	case a.What == "clear":
		earliest(&h.cleared, a.At)
	case role == "sensor":
		o := &h.sensor(id).orders
		times := &o.enrolled
		if a.What == "retire" {
			times, h.retires = &o.retired, true
		}
		if !slices.Contains(*times, a.At) {
			*times = append(*times, a.At)
		}
	}
}

// excused reports whether, for a query in flight, retirement may excuse the
// sensor's silence at t. Enrolment ends a retirement, and so does a reading.
func (s *sensor) excused(t api.Time, flight interval) bool {
	return slices.ContainsFunc(s.orders.retired, func(retired api.Time) bool {
		return retired <= flight.to &&
			!slices.ContainsFunc(s.orders.enrolled, func(at api.Time) bool { return retired < at && at < t }) &&
			!slices.ContainsFunc(s.from(retired+1), func(r *reading) bool { return r.time < t && before(r.returned, flight.from) })
	})
}
