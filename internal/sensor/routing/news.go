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
	// Within nearEdge subregions of the flood's or the outage's edge, few digests come the other way, which leaves seats on the way out.
	nearEdge = 5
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

// Seats takes each alarming reading of a sensor that nobody answers, and returns the ways in which it gets a seat.
// In any other it is to go as a standby.
func (r *Router) Seats(now roster.Time, c report.Claim) (seats Ways) {
	isNews := r.carrier.news.note(now, r.plan, c)
	lasting, most := r.carrier.news.inARow >= lastingAfter, float64(crowdedLoad)*r.crowd()*r.plan.TransmitBudget/fullLoad
	if lasting {
		most /= lastingGivesWay
	}
	// The start of any outage tires the sensors around the nodes, so that alone is no sign of too many digests.
	seen := &r.carrier.traffic
	if isNews || !r.TrainsRun(now) || r.within(now, limits[retry]) || float64(seen.seated.at(now)) <= most {
		return BothWays
	}
	west, east := seen.fromWest.at(now), seen.fromEast.at(now)
	if lasting && west+east > 2*nearEdge {
		return 0
	}
	if west <= nearEdge {
		seats |= West
	}
	if east <= nearEdge {
		seats |= East
	}
	return seats
}

// traffic is what a relay has lately seen of the trains.
type traffic struct {
	// seated is the most seats that were taken in one. The others are the most subregions that a digest had come without finding a link.
	seated, fromWest, fromEast peak
}

// note takes a digest that has boarded in subregion here.
func (t *traffic) note(now roster.Time, p *passage, x *passenger, here int) {
	t.seated.note(now, p.seated)
	if x.Deliveries == 0 {
		t.fromWest.note(now, here-x.subregion)
		t.fromEast.note(now, x.subregion-here)
	}
}

// peak is about the highest of the numbers in the last budgetWindow.
type peak struct {
	highest int
	until   roster.Time
}

func (p *peak) note(now roster.Time, n int) {
	if n >= p.at(now) {
		*p = peak{n, now.Add(budgetWindow)}
	}
}

func (p *peak) at(now roster.Time) int {
	if now >= p.until {
		return 0
	}
	return p.highest
}
