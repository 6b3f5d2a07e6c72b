package clock

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
)

const (
	// enoughAlone is how many sensors must be on time to vouch for a clock with which no server agrees.
	enoughAlone = 3
	// driftMemory is how long a report vouches for a clock from which another keeps drifting away.
	driftMemory = 3 * time.Second
)

// heard has the newest report of each sensor that has been heard lately, however few those are.
// It does in an outage what a poll does for the whole roster.
type heard struct {
	newest []*arrival
	// of holds those same reports, by sensor.
	of roster.Table[arrival]
	// latest is the latest of their dates that the wall clock had reached.
	latest roster.Time
	// Of those reports, so many came before their dates by over Tolerance, and so many others were not overdue.
	tooEarly, inTime int
	// fresh counts those in time that came direct, and were taken after the wall clock read began.
	fresh int
	began roster.Time
	// lastInTime is the wall clock's reading when the last of those others came. overtaken is set if only early ones have come since, for too long.
	lastInTime roster.Time
	overtaken  bool
	// restarts counts the times that a server has begun to dissent. Reports from before the last say nothing for
	// the clock, and nor do those that came before the wall clock read from.
	restarts int
	from     roster.Time
	// onTime is how many came on time since then. It is counted at a review, and is 0 if too many others did not.
	onTime int
}

type arrival struct {
	taken, wall roster.Time
	// direct is set if nothing is known to have held the report up.
	direct bool
	// known is set unless the sensor has no report.
	known    bool
	restarts int
}

func (a arrival) lead() time.Duration { return a.taken.Sub(a.wall) }

func (h *heard) note(id roster.SensorID, taken, wall roster.Time, direct bool) {
	before := h.of.At(id)
	if before.known && (taken < before.taken || taken == before.taken && (!direct || before.direct)) {
		return
	}
	if before.known {
		h.count(*before, -1)
	} else {
		h.newest = append(h.newest, before)
	}
	a := arrival{taken, wall, direct, true, h.restarts}
	*before, h.latest = a, max(h.latest, min(taken, wall))
	if h.count(a, +1); a.lead() <= Tolerance && a.lead() >= -overdueAfter {
		h.lastInTime, h.overtaken = wall, false
	}
}

func (h *heard) count(a arrival, by int) {
	if a.lead() > Tolerance {
		h.tooEarly += by
	} else if a.lead() >= -overdueAfter {
		if h.inTime += by; a.direct && a.taken > h.began {
			h.fresh += by
		}
	}
}

func (h *heard) restart() { h.restarts, h.onTime = h.restarts+1, 0 }

// forget drops what arrived before the wall clock read a time.
func (h *heard) forget(before roster.Time) {
	h.newest = slices.DeleteFunc(h.newest, func(a *arrival) bool {
		if a.known = a.wall >= before; !a.known {
			h.count(*a, -1)
		}
		return !a.known
	})
}

// review counts the reports that came at most so long after their dates. Those that came at least so long before theirs count against them.
func (h *heard) review(within, early time.Duration) {
	onTime, ahead, late := 0, 0, 0
	for _, a := range h.newest {
		switch lead := a.lead(); {
		case lead > early:
			ahead++
		case !a.direct || a.restarts != h.restarts || a.wall < h.from || lead > earlyWithin:
		case lead >= -within:
			onTime++
		case lead < -promptWithin:
			late++
		}
	}
	if h.onTime = 0; onTime > max(timelyPerEarly*ahead, late) {
		h.onTime = onTime
	}
}

// reviewTurns finds whether the sensors that were in time have missed several turns, while others came early. That is how
// a clock that has stopped first shows. A few captured sensors cannot feign it, since they cannot silence the others.
func (h *heard) reviewTurns(wall roster.Time, period time.Duration) {
	gap, since := wall.Sub(h.lastInTime), 0
	for _, a := range h.newest {
		if a.lead() > Tolerance && a.wall > h.lastInTime {
			since++
		}
	}
	missed := float64(h.inTime) * gap.Seconds() / period.Seconds()
	h.overtaken = since >= enoughAlone && gap > roster.BatchWait+time.Second && missed >= enoughAlone
}

// early reports whether most of the sensors heard, or all of the latest, show the clock to be slow.
func (h *heard) early() bool { return h.tooEarly > h.inTime || h.overtaken }

// vouches reports whether the sensors heard show the clock to be right, with a server that agrees or without.
func (h *heard) vouches(seconded bool) bool {
	return h.onTime >= enoughAlone || h.onTime > 0 && seconded
}

// reached returns a time that most of the sensors which were heard lately have reported, or 0. Most of the roster may be dead.
func (h *heard) reached(wall roster.Time) roster.Time {
	var leads []time.Duration
	for _, a := range h.newest {
		leads = append(leads, a.taken.Sub(wall))
	}
	if lead, known := reachedByMost(leads); known {
		return wall.Add(lead)
	}
	return 0
}

// lead returns one that most of the reports had, of those that were not overdue.
func (h *heard) lead() (_ time.Duration, known bool) {
	var leads []time.Duration
	for _, a := range h.newest {
		if a.lead() >= -overdueAfter {
			leads = append(leads, a.lead())
		}
	}
	return reachedByMost(leads)
}
