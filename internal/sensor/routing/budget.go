package routing

import (
	"iter"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Need ranks what a sensor sends. It is the share of the transmit budget up
// to which such traffic goes out, so the least needed is shed first and the
// rest of the budget is kept for the sensor's own readings. Repeats must also keep to a pace: see limits.
type Need float64

// The shedding order.
const (
	// Repeat is carrying an old digest along the levee once more.
	Repeat Need = 0.35
	// secondDelivery is carrying standbys on from a connected node to the next.
	secondDelivery Need = 0.4
	// relayedRepeat is passing on a Repeat. It is above that, so that few are shed on the way.
	relayedRepeat Need = 0.5
	// futileFailover is relaying to a backup that has not answered this sensor either, while trains need the
	// budget. It is above the repeats, which would otherwise keep a detour closed, and so keep themselves going.
	futileFailover Need = 0.6
	// Spare is witness records beyond the first few, and relaying for a neighbour that sends too much.
	Spare Need = 0.72
	// Routine is resending ordinary readings, its own or others', and answering solicitations.
	Routine Need = 0.8
	// wholeTrain is taking on a train of any size.
	wholeTrain Need = 0.85
	// routineInFlood takes Routine's place in a flood, when urgent repeats keep to their limit.
	routineInFlood Need = 0.92
	// rollCall is passing on rolls.
	rollCall Need = 0.94
	// Urgent is relaying alarming readings and hurried digests, and receipts.
	Urgent Need = 0.95
	// Own is the first sending of an ordinary reading, and its digest. An
	// alarming reading of the sensor's own is never shed.
	Own Need = 0.98
	// rollCallInFlood takes rollCall's place in a flood, which leaves relays nothing under Own. Rolls are few, and without them a whole stretch is taken for drowned.
	rollCallInFlood Need = 1
)

const (
	budgetWindow = 5 * time.Minute
	budgetSlices = 30
	budgetSlice  = budgetWindow / budgetSlices

	frameOverhead = transceiver.PHYHeader + transceiver.MACHeader

	// floodShare is the share of the budget that urgent frames use, at least, in a flood.
	floodShare = 0.25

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
	return shareOf(m.total)
}

// stretches yields ever longer stretches of time that end now, up to all that the meter keeps: the
// length of each and the time spent sending in it, both as parts of the window.
func (m *meter) stretches(now roster.Time) iter.Seq2[float64, float64] {
	return func(yield func(length, share float64) bool) {
		m.advance(now)
		length, bytes := time.Duration(now)%budgetSlice, int32(0)
		for i := range int64(len(m.bytes)) {
			bytes += m.bytes[(m.newest+int64(len(m.bytes))-i)%int64(len(m.bytes))]
			if !yield(float64(length)/float64(budgetWindow), shareOf(bytes)) {
				return
			}
			length += budgetSlice
		}
	}
}

func shareOf(bytes int32) float64 {
	return float64(bytes) * float64(transceiver.ByteTime) / float64(budgetWindow)
}

// backdate brings the meter up to a total, by spreading what it lacks evenly over its slices from before a time, of which it knows nothing.
func (m *meter) backdate(now, before roster.Time, total int32) {
	m.advance(now)
	size := int64(len(m.bytes))
	first, end := max(0, m.newest-size+1), min(m.newest, int64(before)/int64(budgetSlice))
	for slice := first; slice < end; slice++ {
		m.total -= m.bytes[slice%size]
	}
	for slice := first; slice < end; slice++ {
		m.bytes[slice%size] = max(0, total-m.total) / int32(end-slice)
		m.total += m.bytes[slice%size]
	}
}

// recallBudget takes the radio's own count. A reboot empties the meter, and not that. A relay that went by the meter alone would
// attract reports until its radio fell silent, for alarming readings and link acks too.
func (r *Router) recallBudget(now roster.Time, used uint8) {
	const estimateErrs = 0.03 // of the budget
	if used == 0 || now.Sub(r.switchedOn) > budgetWindow {
		return
	}
	share := float64(used) / 255 * r.plan.TransmitBudget
	if r.rebooted = r.rebooted || share > r.meter.share(now)+estimateErrs*r.plan.TransmitBudget; r.rebooted {
		r.meter.backdate(now, r.switchedOn, int32(share/shareOf(1)))
	}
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
	if need == Routine && r.flooded(now) {
		need = routineInFlood
	}
	return r.plan.TransmitBudget <= 0 || r.meter.share(now) < float64(need)*r.plan.TransmitBudget
}

// affordsFirstTry is Affords for relaying an ordinary reading's first sending, which may bring its sensor's backlog too. That may
// go as far as in a flood, less what the sensor goes on sending of its own, which in a small budget would leave nothing for Urgent.
func (r *Router) affordsFirstTry(now roster.Time) bool {
	const ownBytes = 800
	return r.Affords(now, Routine) || r.meter.share(now)+shareOf(ownBytes) < float64(routineInFlood)*r.plan.TransmitBudget
}

// flooded reports whether urgent frames have been too many to go before everything else.
func (r *Router) flooded(now roster.Time) bool {
	return r.urgentMeter.share(now) >= floodShare*r.plan.TransmitBudget
}

func (r *Router) load(now roster.Time) uint8 {
	if !r.affordsFirstTry(now) {
		return overloaded
	}
	return uint8(min(overloaded-1, r.meter.share(now)/fullLoad*255))
}
