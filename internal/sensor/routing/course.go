package routing

import (
	"math"
	"slices"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Neighbours place a sensor by the course in its last beacon. Once it has turned, they spend their budgets on calling it
// where it no longer is, send reports in circles, and lose receipts, so that readings cross the same relays again.
// Only the sensor knows that it has turned, so it says so. A neighbour may miss that, and so prefers the relays whose place is surest.

const (
	// busyShare is the share of a relay's budget from which its calls in vain cost more than its neighbours' beacons.
	busyShare Need = 0.5
	// driftPrice is for each radio range that a neighbour has gone since its last beacon.
	driftPrice = 0.3
	// hopLasts is how long a hop should hold: the usual wait for the receipt that retraces it.
	hopLasts = roster.BatchWait / 2
)

// fast reports whether sensors can cross a radio range in a period. For slower ones, their readings' beacons come often enough.
func (r *Router) fast() bool { return r.plan.TopSpeed*r.plan.Period.Seconds() > r.plan.Range }

// keepCourse has a beacon go out if the sensor is further from where its neighbours place it than a hop must gain. Such beacons
// compete with those that bring digests to witnesses. So it sends them only while its own hops fail too, or a neighbour is busy.
func (r *Router) keepCourse(now roster.Time) {
	if now < r.courseDue {
		return
	}
	r.courseDue = r.nextCourseCheck(now)
	strayed := r.told.at(now).distance(r.here(now)) > shortHop*r.reach()
	busy := func(n neighbour) bool { return r.hasUsed(&n, busyShare) }
	if strayed && (r.faded.within(now, r.plan.Period) || slices.ContainsFunc(r.neighbours.last, busy)) && r.Affords(now, Routine) {
		r.Introduce(now)
	}
}

func (r *Router) nextCourseCheck(now roster.Time) roster.Time {
	if !r.fast() {
		return roster.Never
	}
	return now.Add(beaconGap)
}

// noteCall takes a unicast's outcome. A neighbour that does not answer may have turned, unless it has only just told its course.
func (r *Router) noteCall(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if !r.fast() || f.Airtime == 0 {
		return
	}
	if n := r.neighbours.find(f.To); n != nil {
		n.astray = !acknowledged && now.Sub(n.heard) > beaconGap
	}
}

// longest returns how long a hop of the given length gets before its receipt comes back, in metres.
func (r *Router) longest(now roster.Time, n *neighbour, length float64) float64 {
	if !r.fast() {
		return length
	}
	self, then := neighbourAt(now, &Beacon{Fix: r.owner.Locate(now)}), now.Add(hopLasts)
	return max(length, n.at(then).distance(self.at(then)))
}

// coursePrice is the part of a relay's price that comes from doubt about its course.
func (r *Router) coursePrice(now roster.Time, n *neighbour) float64 {
	if !r.fast() {
		return 0
	}
	price := driftPrice * math.Hypot(float64(n.vx), float64(n.vy)) * now.Sub(n.heard).Seconds() / r.plan.Range
	if n.astray {
		price += fadePrice
	}
	return price
}
