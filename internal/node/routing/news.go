package routing

import (
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A wide flood has more alarming readings than the relays can carry. If all went, relays would spend five minutes' budget
// in two and then carry nothing, not even the first word of a new flood. So where the budget runs short, only news has a seat.

const (
	// newsLasts is how long a reading stands for its sensor's later ones that are no worse.
	newsLasts = 5 * time.Minute
	// crowdedLoad is the most digests in each train that the usual crowd of relays can keep up, on a budget of fullLoad.
	crowdedLoad = 10 * WagonLoad
	// A reading that follows lastingAfter alarming ones gives up its seat in trains that are lastingGivesWay times lighter.
	lastingAfter, lastingGivesWay = 2, 3
)

// news is what a sensor has lately had carried of its own.
type news struct {
	// worst is its last reading that was news, and until is when that stands for no more.
	worst report.Claim
	until roster.Time
	// latest is the period of its last reading, and inARow counts those of the periods straight before that.
	latest roster.Period
	inARow int
}

// note takes the next reading, and reports whether it is news: the first in a while or in its subregion, or in a worse band.
func (n *news) note(now roster.Time, plan *roster.Plan, c report.Claim) bool {
	if n.inARow++; c.Period != n.latest+1 {
		n.inARow = 0
	}
	n.latest = c.Period
	if now < n.until && c.Subregion == n.worst.Subregion && severity(plan, c) <= severity(plan, n.worst) {
		return false
	}
	n.worst, n.until = c, now.Add(newsLasts)
	return true
}

// Seat takes each alarming reading of a sensor that nobody answers, and reports whether it gets a seat. If not, it is to go as a standby.
func (r *Router) Seat(now roster.Time, c report.Claim) bool {
	if r.carrier.news.note(now, r.plan, c) || !r.TrainsRun(now) {
		return true
	}
	// The start of any outage tires the sensors around the nodes, so that alone is no sign of too many digests.
	most := float64(crowdedLoad) * r.crowd() * r.plan.TransmitBudget / fullLoad
	if r.carrier.news.inARow >= lastingAfter {
		most /= lastingGivesWay
	}
	return float64(r.carrier.fullest.at(now)) <= most || r.within(now, limits[retry])
}

// fullest is the most seats that were taken in a train that the sensor has lately relayed.
type fullest struct {
	seated int
	until  roster.Time
}

func (f *fullest) note(now roster.Time, seated int) {
	if seated >= f.at(now) {
		*f = fullest{seated, now.Add(runsOn)}
	}
}

func (f *fullest) at(now roster.Time) int {
	if now >= f.until {
		return 0
	}
	return f.seated
}
