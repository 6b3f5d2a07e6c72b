package routing

import (
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// Fresh readings come at a fixed rate, but repeats grow with every loss. Left to the five minutes' budget,
// they would spend it in one, and the relay would refuse fresh readings for the other four. So a sensor
// sends a repeat only if that leaves it a steady pace for the rest of every window that has begun.

// rank orders the sendings of reports by how much is likely to depend on them.
type rank uint8

const (
	// firstTry is the first sending of a fresh reading or a courier's report. All other ranks are repeats.
	firstTry rank = iota
	// hurry is any other sending of a fresh alarming reading or a courier's report.
	hurry
	// retry is any other sending of a fresh ordinary reading.
	retry
	// lateAlarm and backlog are alarming and ordinary readings that the watermark has passed.
	lateAlarm
	backlog
)

func (k rank) late() bool { return k >= lateAlarm }

func (r *Router) rankOf(now roster.Time, h *report.Header) rank {
	late := h.HasReading && now.Sub(r.plan.TimeOf(h.Slot)) > r.plan.Lag
	switch {
	case late && r.urgent(h):
		return lateAlarm
	case late:
		return backlog
	case h.Attempt == 0:
		return firstTry
	case r.urgent(h):
		return hurry
	}
	return retry
}

// aged returns the rank by which relays accept a report. Overdue packs come at the slowest pace, so they can go ahead of other repeats.
func (k rank) aged(h *report.Header) rank {
	if k.late() && h.Attempt >= report.Overdue {
		return hurry
	}
	return k
}

// limit is how much the sensor may have sent of all kinds in any stretch of the last
// five minutes: a pace, as a share of the budget's rate, and a burst, as a share of the budget.
type limit struct{ pace, burst float64 }

func (l limit) allows(length, share, budget float64) bool {
	return share < (l.pace*length+l.burst)*budget
}

// limits has one for each rank. Over the whole window each of the repeats' comes to less than where first tries are shed.
// Late readings are in no hurry, so their bursts are small. For that of first tries, see defers.
var limits = [...]limit{
	firstTry:  {0.5, 0.45},
	hurry:     {0.55, 0.3},
	retry:     {0.46, 0.28},
	lateAlarm: {0.55, 0.15},
	backlog:   {0.6, 0.05},
}

// Pressure is how many ranks a sensor refuses, from the last. It never reaches firstTry.
type Pressure uint8

const (
	maxPressure = Pressure(backlog)
	// jamPressure is the least while the air is jammed.
	jamPressure Pressure = 2
)

func (p Pressure) refuses(k rank) bool { return k+rank(p) > backlog }

func (r *Router) pressure(now roster.Time) (p Pressure) {
	if r.Jammed(now) {
		p = jamPressure
	}
	if r.plan.TransmitBudget <= 0 {
		return p
	}
	most := maxPressure
	if !r.flooded(now) {
		most-- // a few alarming readings go before everything
	}
	for length, share := range r.meter.stretches(now) {
		for ; p < most; p++ {
			if limits[backlog-rank(p)].allows(length, share, r.plan.TransmitBudget) {
				break
			}
		}
	}
	return p
}

// Admits reports whether the sensor has room to send a report, its own or another's, to the given Parcel.Holder.
func (r *Router) Admits(now roster.Time, h *report.Header, holder uint8) bool {
	k := r.rankOf(now, h)
	switch {
	case r.pressure(now).refuses(k.aged(h)):
		return false
	case k != firstTry && r.Jammed(now) && !h.Alarming(r.plan) && (h.Attempt > 1 || holder != 0):
		return false // later resends and failover grow with a jam, and keep it going
	case r.urgent(h) && !k.late():
		return r.Affords(now, Urgent)
	case k == firstTry:
		return r.affordsFirstTry(now)
	}
	return r.Affords(now, Routine)
}

// defers reports whether to refuse an ordinary first try for now. At a thin place even first tries can be too many, and would leave the
// relay nothing for minutes. The reading is back a period later as a rider, at a fraction of the cost, so packs are never put off.
func (r *Router) defers(now roster.Time, h *report.Header, p Parcel) bool {
	if r.urgent(h) || h.Attempt > 0 {
		return false
	}
	return !r.within(now, limits[firstTry]) && len(report.Unpack(r.plan, p.Encoded)) == 1
}

func (r *Router) within(now roster.Time, l limit) bool {
	for length, share := range r.meter.stretches(now) {
		if r.plan.TransmitBudget > 0 && !l.allows(length, share, r.plan.TransmitBudget) {
			return false
		}
	}
	return true
}

// CanHurry reports whether there is room around the sensor for couriers' reports. They are shed before they
// start, since the control center would take the loss of their first tries for an attack.
func (r *Router) CanHurry(now roster.Time) bool {
	return !r.Jammed(now) && !r.pressure(now).refuses(hurry) && r.Affords(now, Urgent)
}
