package routing

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// answerJitter spreads the answers to a solicitation.
const answerJitter = 120 * time.Millisecond

// fewAnswers is about how many neighbours answer a solicitation where radios
// sleep, since a shared slot carries only one beacon.
const fewAnswers = 3

// helloJitter spreads the first beacons of sensors that are switched on together.
const helloJitter = 800 * time.Millisecond

// Hello has a first beacon go out soon after power-on. Where radios sleep, that
// is within a quarter of a period: at four times their routine rate beacons
// nearly fill the shared slots, and any faster they would jam them. Before the
// sensor's first period it waits, so that all have been heard just in time.
func (r *Router) Hello(now roster.Time) {
	r.switchedOn = now
	spread := helloJitter
	if r.schedule.Sleeps() {
		spread = r.plan.Period / 4
	}
	id, _ := r.self.Sensor()
	begins := r.plan.PeriodStart(r.plan.FirstPeriod(id))
	if g := r.growth; g != nil && len(g.Signed) > 0 && now < begins {
		r.tell(now, len(g.Signed)-1) // so that its neighbours know it by then
	}
	from := max(now, begins.Add(-spread-time.Second))
	r.Introduce(from.Add(time.Duration(r.random.Int64N(int64(spread)))))
}

// solicit asks for the beacons of neighbours on the way to a storage node.
func (r *Router) solicit(now roster.Time, destination int) {
	r.solicitTowards(now, storagePoint(r.plan, destination).x > r.here(now).x)
}

func (r *Router) solicitTowards(now roster.Time, eastward bool) {
	if now.Sub(r.solicited) >= beaconGap && r.Affords(now, Routine) {
		r.solicited = now
		r.Broadcast(now, Beacon{Solicit: true, Eastward: eastward})
	}
}

// solicitWait returns how long the first answers to a solicitation take.
func (r *Router) solicitWait() time.Duration {
	return answerJitter + 40*time.Millisecond + 2*r.schedule.CycleTime()
}

// answer has a beacon go out for a neighbour that solicits.
func (r *Router) answer(now roster.Time, asked *Beacon) {
	if now.Sub(r.beaconed) < beaconGap || !r.Affords(now, Routine) {
		return
	}
	spread := answerJitter
	if r.schedule.Sleeps() {
		// Only those ahead of it answer, and only a few if there are many.
		ahead := func(p point) bool {
			from := point{asked.Fix.X, asked.Fix.Y}
			return p != from && p.x > from.x == asked.Eastward && p.distance(from) < r.plan.Range
		}
		rivals := 1
		for i := range r.neighbours.last {
			if ahead(r.neighbours.last[i].at(now)) {
				rivals++
			}
		}
		if r.here(now).x > asked.Fix.X != asked.Eastward || r.random.IntN(rivals) >= fewAnswers {
			return
		}
		spread += time.Duration(min(rivals, fewAnswers)-1) * r.schedule.CycleTime()
	}
	r.Introduce(now.Add(time.Duration(r.random.Int64N(int64(spread)))))
}
