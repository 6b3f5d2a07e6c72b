package mesh

import (
	"time"

	"example.com/levee/internal/network"
)

// answerJitter spreads the answers to a solicitation.
const answerJitter = 120 * time.Millisecond

// fewAnswers is how many neighbours answer a solicitation where radios sleep,
// since a shared slot carries only one beacon.
const fewAnswers = 4

// solicit asks the neighbours for their beacons.
func (r *Router) solicit(now network.Time) {
	if now.Sub(r.solicited) >= beaconGap && r.Affords(now, Routine) {
		r.solicited = now
		r.Broadcast(now, Beacon{Solicit: true})
	}
}

// solicitWait returns how long the first answers to a solicitation take.
func (r *Router) solicitWait() time.Duration {
	return answerJitter + 40*time.Millisecond + 2*r.schedule.CycleTime()
}

// answer has a beacon go out for a neighbour that solicits.
func (r *Router) answer(now network.Time) {
	if now.Sub(r.beaconed) < beaconGap || !r.Affords(now, Routine) {
		return
	}
	if !r.schedule.Sleeps() || r.random.IntN(len(r.neighbours.addrs)) < fewAnswers {
		r.Introduce(now.Add(time.Duration(r.random.Int64N(int64(answerJitter + fewAnswers*r.schedule.CycleTime())))))
	}
}
