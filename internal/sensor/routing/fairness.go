package routing

import (
	"math"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// The control center takes it for an attack if alarming readings are lost at the first try more often
// than ordinary ones. So a sensor must never give up an urgent first sending that it would have carried
// had it been ordinary. Haste works against that: it has fewer retries on each link, and its lanes and
// short hops lead into loops. Where haste fails, the sending therefore starts again as an ordinary one.
//
// A relay that is short of budget may refuse couriers' reports and resends before ordinary readings.
// It must then say that it is Shedding, so that the control center does not count those losses.

// Shedding reports whether the sensor has refused a report in the last two periods. Which kind does not
// matter: the least needed go first, so the word is usually out before an urgent one is refused.
func (r *Router) Shedding(now roster.Time) bool {
	return r.refused != 0 && now.Sub(r.refused) < 2*r.plan.Period
}

// logLag is the least by which the control center usually underrates a sending's age, since it reads that from a log.
const logLag = 300 * time.Millisecond

// HeldUp reports whether a reading's first sending is past its deadline here. The sensor must take no note
// of handing on such a one, or the control center would charge it with the delay of a relay before it.
func (r *Router) HeldUp(now roster.Time, h *report.Header) bool {
	if !h.HasReading || h.Attempt > 0 {
		return false
	}
	whole := math.Abs(float64(h.X)-128) / 256 * r.plan.Length
	left := math.Abs(r.here(now).x - storagePoint(r.plan, h.Subregion).x)
	return now.Sub(r.plan.TimeOf(h.Slot)) > r.schedule.Deadline((whole-left)/r.plan.Range)+logLag
}

// leaveLane lets a first sending that storage's radio has failed to take go through any relay, as an ordinary one does.
// A lane may have only one other relay there. If its link were fading too, the two would lose all of the lane's readings.
func (j *job) leaveLane() {
	if j.header.Attempt == 0 {
		j.parcel.Lane = 0
	}
}

// slowDown turns an urgent first sending into an ordinary one with all its tries ahead. It reports false for any other job.
func (j *job) slowDown() bool {
	if !j.urgent || j.header.Attempt > 0 {
		return false
	}
	j.urgent, j.parcel.Lane, j.tries, j.waits = false, 0, 0, 0
	return true
}

// looped reports whether the job is an urgent first sending that its lane has brought back, by
// another neighbour than before. If so, it slows the job down and rules out the hop that it took then.
func (r *Router) looped(j *job) bool {
	if j.parcel.Lane == 0 || r.paths.find(j.report, j.from) != nil {
		return false
	}
	for i := range r.paths.list {
		p := &r.paths.list[i]
		if _, toRelay := p.to.Sensor(); p.report == j.report && toRelay && j.slowDown() {
			j.tried[0], j.tries = p.to, 1
			return true
		}
	}
	return false
}
