package check

import (
	"slices"

	"example.com/levee/api"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/world/scenario"
	"example.com/levee/internal/world/truth"
)

// orders holds the times at which operators retired and enrolled one sensor, and first revoked it.
type orders struct {
	retired, enrolled []api.Time
	revoked           api.Time
	// confirmed has, for each enrolment that the checker saw taken, when its operator was told that it was safe.
	confirmed map[api.Time]api.Time
	// takenBy has the control process that took each of those.
	takenBy map[api.Time]int
}

func (h *history) act(a api.Action) {
	switch role, id := message.Name(a.Subject).Split(); {
	case a.What == api.VerbClear:
		earliest(&h.cleared, a.At)
		h.lastCleared = max(h.lastCleared, a.At)
	case role == message.Sensor && a.What == api.VerbRevoke:
		earliest(&h.sensor(id).orders.revoked, a.At)
	case role == message.Sensor:
		o := &h.sensor(id).orders
		times := &o.enrolled
		if a.What == api.VerbRetire {
			times = &o.retired
		}
		if !slices.Contains(*times, a.At) {
			*times = append(*times, a.At)
		}
	}
}

// excused reports whether, for a query in flight, an order may excuse a sensor's
// silence at t. Retiring excuses the slots after it, until the next enrolment.
// If the sensor is heard for any of them, it excuses none. Nothing ends a revocation.
func (h *history) excused(s *sensor, t api.Time, subregion int, flight interval, server *int) bool {
	if h.revokedBy(s, min(t, flight.to)) {
		return true
	}
	if len(s.orders.retired) == 0 {
		return false
	}
	spread := slices.DeleteFunc(slices.Clone(s.orders.enrolled), func(given api.Time) bool { return h.mayBeUnknown(s, subregion, given, flight, server) })
	return h.retiredAt(s, t, s.orders.enrolled, flight) || h.retiredAt(s, t, spread, flight)
}

// retiredAt is excused, by a sensor's retirements and some of its enrolments.
func (h *history) retiredAt(s *sensor, t api.Time, enrolments []api.Time, flight interval) bool {
	return slices.ContainsFunc(s.orders.retired, func(retired api.Time) bool {
		excuse := interval{h.earliestStart(retired), forever}
		for _, enrolled := range enrolments {
			if enrolled > retired {
				excuse.to = min(excuse.to, enrolled)
			}
		}
		return excuse.overlaps(interval{t, t}) && excuse.from <= flight.to && !slices.ContainsFunc(s.from(retired+clockError), func(r *reading) bool {
			return r.time < excuse.to-clockError && before(r.returned, flight.from)
		})
	})
}

// stranded reports whether an order may still be known only to the replica that took it, and so
// be unconfirmed: every holder of a subregion was out when it was given, and until just before a query.
func (h *history) stranded(subregion int, given api.Time, flight interval) bool {
	lately := interval{flight.from - spreadTime, flight.to}
	for n := range h.holders(subregion).All {
		if !h.subregions[n].nodeFault(interval{given, given}, func(f *fault) bool { return f.stops() && f.overlaps(lately) }) {
			return false
		}
	}
	return true
}

// mayBeUnknown reports whether the replica that answers need not know of an enrolment. One that was
// confirmed binds whatever has failed. One that was not binds too, unless it is stranded, or its operator
// is known to be still waiting and faults may have kept it from that replica.
func (h *history) mayBeUnknown(s *sensor, subregion int, given api.Time, flight interval, server *int) bool {
	confirmed, seen := s.orders.confirmed[given]
	if seen && confirmed <= flight.from {
		return false
	}
	return h.stranded(subregion, given, flight) || seen && h.mayHaveMissed(subregion, interval{given, flight.to}) || h.mayBeStuck(s, given, flight, server)
}

// mayBeStuck reports whether an enrolment was taken by a process that was shut out or behind a poor link, and so may not have left it.
// That process itself knows of it, for as long as it has its disk. The server is the one that answers, or nil if unknown.
func (h *history) mayBeStuck(s *sensor, given api.Time, flight interval, server *int) bool {
	taker, known := s.orders.takenBy[given]
	forgot := slices.ContainsFunc(h.controls, func(f *fault) bool { return f.empties(taker) && given <= f.from && f.from <= flight.to })
	return known && (server == nil || *server != taker || forgot) && slices.ContainsFunc(h.controls, func(f *fault) bool {
		shutOut := f.what == string(scenario.Move) || f.what == string(scenario.Rekey)
		// One that has moved comes back on another disk. Any other hands the order on once it has recovered.
		lasts := f.what == string(scenario.Move) || f.unrecovered().overlaps(flight)
		return (shutOut || f.what == truth.Degrade) && lasts && f.control == taker && f.overlaps(interval{given, given + second})
	})
}

// mayHaveMissed reports whether a replica may lack an order that was given at an interval's start. A control process must
// have been out: before the order could leave it, or else as well as every holder, since an answer reads all that are sound.
func (h *history) mayHaveMissed(subregion int, since interval) bool {
	controlOut := func(during interval) bool {
		return slices.ContainsFunc(h.controls, func(f *fault) bool { return f.down() && f.overlaps(during) })
	}
	if controlOut(interval{since.from, min(since.from+second, since.to)}) {
		return true
	}
	for n := range h.holders(subregion).All {
		if !h.subregions[n].nodeFault(since, (*fault).disables) {
			return false
		}
	}
	return controlOut(since)
}

// enrolledFor reports whether an enrolment from before a slot, and before any revocation, had been confirmed when a query was sent.
func (o *orders) enrolledFor(slot api.Time, flight interval) bool {
	for given, confirmed := range o.confirmed {
		if given+clockError < slot && confirmed <= flight.from && !before(o.revoked, given+clockError) {
			return true
		}
	}
	return false
}

// confirm notes when an action was confirmed. Until then that is forever.
func (h *history) confirm(a api.Action, at api.Time) {
	if role, id := message.Name(a.Subject).Split(); role == message.Sensor && a.What == api.VerbEnroll {
		o := &h.sensor(id).orders
		if o.confirmed == nil {
			o.confirmed = map[api.Time]api.Time{}
		}
		if known, seen := o.confirmed[a.At]; !seen || at < known {
			o.confirmed[a.At] = at
		}
	}
}

func (h *history) noteTaker(a api.Action, control int) {
	if role, id := message.Name(a.Subject).Split(); role == message.Sensor && a.What == api.VerbEnroll {
		o := &h.sensor(id).orders
		if o.takenBy == nil {
			o.takenBy = map[api.Time]int{}
		}
		o.takenBy[a.At] = control
	}
}

func (h *history) revokedBy(s *sensor, t api.Time) bool {
	return s.orders.revoked != 0 && h.earliestStart(s.orders.revoked) <= t
}

// revokedUnheard reports whether a sensor was revoked before its first report. It is then never heard, whatever receipts it gets.
func (h *history) revokedUnheard(s *sensor) bool { return h.revokedBy(s, s.began) }

// ignored reports whether a reading may have been logged only after its sensor was revoked.
// Its receipt then does not make it stored, though its slot must still be accounted for.
func (h *history) ignored(r *reading, flight interval) bool {
	return h.revokedBy(r.sensor, flight.to) && !before(r.acknowledged, h.earliestStart(r.sensor.orders.revoked))
}
