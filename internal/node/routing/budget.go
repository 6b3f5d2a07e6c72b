package routing

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Need ranks what a sensor sends. It is the share of the transmit budget up
// to which such traffic goes out, so the least needed is shed first and the
// rest of the budget is kept for the sensor's own readings.
type Need float64

// The shedding order.
const (
	// futileFailover is relaying to a backup that has not answered this sensor either, while trains need the budget.
	futileFailover Need = 0.3
	// secondDelivery is carrying digests on from a connected node to the next.
	secondDelivery Need = 0.4
	// carryStandby is a digest's second journey along the levee.
	carryStandby Need = 0.6
	// Spare is witness records beyond the first few, extra copies, the backlog,
	// and relaying repeated resends or for a neighbour that sends too much.
	Spare Need = 0.72
	// Routine is relaying ordinary readings, resending its own, and answering solicitations.
	Routine Need = 0.8
	// Urgent is relaying alarming readings and hurried digests, and receipts.
	Urgent Need = 0.95
	// Own is the first sending of an ordinary reading, and its digest. An
	// alarming reading of the sensor's own is never shed.
	Own Need = 0.98
)

const (
	budgetWindow = 5 * time.Minute
	budgetSlices = 10
	budgetSlice  = budgetWindow / budgetSlices

	frameOverhead = transceiver.PHYHeader + transceiver.MACHeader

	// futilePace is the share of the budget, by the last minute's rate, that may go
	// on resends that nobody answers. In an outage they would spend five minutes'
	// budget in one, and leave none for the readings that follow the repair.
	futilePace = 0.25

	// fullLoad is the share of time that Beacon.Load calls 255.
	fullLoad = 0.01
	// overloaded is the Beacon.Load of a sensor that sheds ordinary reports.
	overloaded = 255
)

// meter estimates the bytes that a sensor has sent lately. It keeps one slice
// more than the window, so it errs on the safe side.
type meter struct {
	bytes  [budgetSlices + 1]int32
	total  int32
	newest int64
}

func (m *meter) advance(now roster.Time) {
	slice := int64(now) / int64(budgetSlice)
	m.newest = max(m.newest, slice-int64(len(m.bytes)))
	for m.newest < slice {
		m.newest++
		oldest := &m.bytes[m.newest%int64(len(m.bytes))]
		m.total -= *oldest
		*oldest = 0
	}
}

func (m *meter) charge(now roster.Time, bytes int) {
	m.advance(now)
	m.bytes[m.newest%int64(len(m.bytes))] += int32(bytes)
	m.total += int32(bytes)
}

// share returns the part of the last five minutes spent sending.
func (m *meter) share(now roster.Time) float64 {
	m.advance(now)
	return float64(m.total) * float64(transceiver.ByteTime) / float64(budgetWindow)
}

// pace returns the part of the last minute, at least, spent sending.
func (m *meter) pace(now roster.Time) float64 {
	m.advance(now)
	const slices = 3
	var bytes int32
	for i := range int64(slices) {
		bytes += m.bytes[(m.newest+int64(len(m.bytes))-i)%int64(len(m.bytes))]
	}
	return float64(bytes) * float64(transceiver.ByteTime) / float64((slices-1)*budgetSlice+time.Duration(now)%budgetSlice)
}

// The radio reports the airtime of each unicast. These estimate the rest.

func (r *Router) chargeBroadcast(now roster.Time, payload []byte) {
	// Contention makes the wake-up signal about twice as long.
	r.meter.charge(now, frameOverhead+len(payload)+int(2*r.schedule.Signal()/transceiver.ByteTime))
}

// chargeLinkAck allows for the acks of repeats, which the sensor is not shown.
func (r *Router) chargeLinkAck(now roster.Time) { r.meter.charge(now, transceiver.LinkAck*4/3) }

// Affords reports whether the transmit budget has room for traffic of this need. A jam leaves none for Spare.
func (r *Router) Affords(now roster.Time, need Need) bool {
	if need == Spare && r.Jammed(now) {
		return false
	}
	return r.plan.TransmitBudget <= 0 || r.meter.share(now) < float64(need)*r.plan.TransmitBudget
}

// overspending reports whether the last minute's rate of sending would exceed the budget if it
// went on.
func (r *Router) overspending(now roster.Time) bool {
	return r.plan.TransmitBudget > 0 && r.meter.pace(now) > r.plan.TransmitBudget
}

// pressed reports whether the last minute has used the budget at more than
// futilePace times the rate that it allows.
func (r *Router) pressed(now roster.Time) bool {
	return r.plan.TransmitBudget > 0 && r.meter.pace(now) > futilePace*r.plan.TransmitBudget
}

func (r *Router) load(now roster.Time) uint8 {
	if !r.Affords(now, Routine) {
		return overloaded
	}
	return uint8(min(overloaded-1, r.meter.share(now)/fullLoad*255))
}
