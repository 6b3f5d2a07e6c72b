package routing

import "example.com/levee/internal/proto/roster"

// Neighbours place a sensor by the course in its last beacon. Once it has turned, they spend their
// budgets on calling it where it no longer is, and send reports in circles. Only the sensor knows that it has turned.

// keepCourse has a beacon go out if the sensor is further from where its neighbours place it than a hop must gain.
// Such beacons compete with those that bring digests to witnesses. So it sends them only while its own hops fail too.
func (r *Router) keepCourse(now roster.Time) {
	if now < r.courseDue {
		return
	}
	r.courseDue = r.nextCourseCheck(now)
	strayed := r.told.at(now).distance(r.here(now)) > shortHop*r.reach()
	if strayed && r.faded.within(now, r.plan.Period) && r.Affords(now, Routine) {
		r.Introduce(now)
	}
}

// nextCourseCheck lets sensors sleep that cannot cross a radio range in a period. Their readings' beacons come often enough.
func (r *Router) nextCourseCheck(now roster.Time) roster.Time {
	if r.plan.TopSpeed*r.plan.Period.Seconds() <= r.plan.Range {
		return roster.Never
	}
	return now.Add(beaconGap)
}
