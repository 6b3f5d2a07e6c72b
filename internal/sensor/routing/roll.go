package routing

import (
	"cmp"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Where storage is out, nothing comes from a sensor whose readings are ordinary, so the control center cannot tell the drowned from
// the living. Their neighbours can, since every sensor sends a beacon with each reading. So about once a period a train of its own calls
// the roll: each relay adds the sensors that it has heard. It travels as digests do. See journal/roll-call.md.

const (
	// So many of the rearmost sensors of a subregion begin its roll, and so do those just beyond a break in the chain. Their rolls
	// soon meet and are joined. With one, a roll would be lost whenever that had just had a receipt, or was thought to be elsewhere.
	callers = 3
	// rollsOfPage is how many of one page a neighbour may bring: some have set out side by side, and not met in time.
	rollsOfPage = 3
	// leastNews is how many names a roll must add to those that have passed. It is under the fewest that raise an alarm.
	leastNews = 4
)

// rollOnItsWay is what two rolls must share for the one to stand for the other.
type rollOnItsWay struct {
	page       report.Page
	deliveries uint8
}

// RollEvery returns the time between two calls of the roll in one direction. A short period leaves relays no more
// to spare, and a budget under the usual leaves them less.
func RollEvery(plan *roster.Plan) time.Duration {
	const usualTrains, mostTrains = 7, 28
	trains := time.Duration(usualTrains)
	if plan.TransmitBudget > 0 {
		trains = min(max(usualTrains, time.Duration(usualTrains*fullLoad/plan.TransmitBudget)), mostTrains)
	}
	return max(trains, plan.Period/TrainEvery) * TrainEvery
}

// nextRoll returns the first train of rolls in a direction that has yet to leave a place.
func (t Timetable) nextRoll(now roster.Time, eastward bool, x float64) Train {
	train, every := t.Next(now, eastward, x), int64(RollEvery(t.plan)/TrainEvery)
	train.Number += (every - train.Number%every) % every
	train.Rolls = true
	return train
}

// CallRoll is for a sensor that gets no receipt. It begins the next roll in each direction, if that falls to it.
// Where sensors are thin they walk out of each other's hearing, and a roll would show nothing.
func (r *Router) CallRoll(now roster.Time) {
	here := r.here(now)
	if r.plan.AsPlanned().Thin(r.plan.SubregionAt(here.x)) {
		return
	}
	for _, eastward := range [...]bool{false, true} {
		train := r.timetable.nextRoll(now, eastward, here.x)
		if r.passageOf(train) != nil || !r.callsRoll(now, train, here) {
			continue
		}
		departs := r.timetable.Passes(train, here.x)
		p := newPassage(train, departs, departs.Add(mostLate))
		// Its own node is out, and the sensors around that have the least budget to spare.
		at := r.plan.SubregionAt(here.x)
		for _, page := range r.pagesAround(at) {
			p.boardRoll(r.self, report.NewRoll(page), Itinerary{Stop: at + train.step()}, false)
		}
		r.carrier.passages = append(r.carrier.passages, p)
	}
}

// pagesAround returns those of the sensors that may be in a subregion. Only callers begin pages. If relays did,
// each wagon that took a way of its own would gain a copy of every page that it passed.
func (r *Router) pagesAround(s int) (pages []report.Page) {
	for home := range r.plan.Around(s).All {
		for part := range (len(r.plan.Members(home)) + report.RollNames - 1) / report.RollNames {
			pages = append(pages, report.Page{Home: home, Part: part})
		}
	}
	return pages
}

// callsRoll reports whether this sensor is among the rearmost, of those in its subregion that it has heard in the last period.
func (r *Router) callsRoll(now roster.Time, train Train, here point) bool {
	behind := 0
	for i := range r.neighbours.last {
		n := &r.neighbours.last[i]
		x := n.at(now).x
		if now.Sub(n.heard) <= r.plan.Period && (here.x-x)*float64(train.step()) > 0 && r.plan.SubregionAt(x) == r.plan.SubregionAt(here.x) {
			behind++
		}
	}
	return behind < callers
}

// admitRolls takes those of a wagon that are for pages from behind. A relay cannot check a tag, but one from ahead would be
// joined to the true rolls there, and sealed by honest relays. So only a sensor near a page can make its drowned pass for living.
func (r *Router) admitRolls(p *passage, from transceiver.Addr, here int, w *Wagon, cameBack bool) {
	for _, roll := range w.Rolls {
		page := roll.Page()
		if page.Home >= r.plan.Subregions() || (page.Home-here)*p.step() > r.plan.Reach {
			continue
		}
		// Rolls that set out side by side, or were doubled by a lost link ack, differ in a name or two, and would go on side by side.
		if named := p.named[rollOnItsWay{page, w.Deliveries}]; named != nil && roll.Adds(named) < leastNews && !cameBack {
			continue
		}
		of := origin{from: from, page: page}
		if p.ofOrigin[of]++; p.ofOrigin[of] <= rollsOfPage {
			p.boardRoll(from, roll, w.Itinerary, cameBack)
			p.noteNamed(&roll, w.Deliveries)
		}
	}
}

func (p *passage) boardRoll(from transceiver.Addr, roll report.Roll, i Itinerary, cameBack bool) {
	p.board(passenger{roll: &roll, from: from, Itinerary: i, subregion: roll.Page().Home}, cameBack)
}

func (p *passage) noteNamed(roll *report.Roll, deliveries uint8) {
	if p.named == nil {
		p.named = map[rollOnItsWay]*report.Roll{}
	}
	key := rollOnItsWay{roll.Page(), deliveries}
	p.named[key] = cmp.Or(p.named[key], new(report.Roll))
	p.named[key].Join(roll)
}

// answerRoll joins the waiting rolls of each page that is near, adds the sensors that this relay has heard, and seals them.
func (r *Router) answerRoll(now roster.Time, p *passage, here point) {
	near, heard := r.plan.Around(r.plan.SubregionAt(here.x)), r.heardRolls(now)
	self, _ := r.self.Sensor()
	var joined []passenger
	for _, x := range p.waiting {
		page := x.roll.Page()
		if !near.Contains(page.Home) {
			joined = append(joined, x)
			continue
		}
		i := slices.IndexFunc(joined, func(y passenger) bool { return y.roll.Page() == page && y.Itinerary == x.Itinerary })
		if i < 0 {
			i, joined = len(joined), append(joined, x)
			joined[i].roll = new(report.NewRoll(page)) // the one that came may have been handed on, and be recalled
		}
		roll := joined[i].roll
		roll.Join(x.roll)
		if own := slices.IndexFunc(heard, func(h report.Roll) bool { return h.Page() == page }); own >= 0 {
			roll.Join(&heard[own])
		}
		roll.Seal(r.plan, now, self, r.owner.Key())
		p.noteNamed(roll, x.Deliveries)
	}
	p.waiting = joined
}

// heardRolls names this sensor, and those whose beacons it has heard in the last period.
func (r *Router) heardRolls(now roster.Time) (rolls []report.Roll) {
	add := func(a transceiver.Addr) {
		id, _ := a.Sensor()
		page, place := report.PageOf(r.plan, id)
		i := slices.IndexFunc(rolls, func(h report.Roll) bool { return h.Page() == page })
		if i < 0 {
			i, rolls = len(rolls), append(rolls, report.NewRoll(page))
		}
		rolls[i].Add(place)
	}
	add(r.self)
	for i, a := range r.neighbours.addrs {
		if now.Sub(r.neighbours.last[i].heard) <= r.plan.Period {
			add(a)
		}
	}
	return rolls
}
