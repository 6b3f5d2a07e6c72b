package routing

import (
	"bytes"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// When storage is out, sensors carry the digests of alarming readings along the levee in trains, and
// show them to each storage node on the way. No receipt comes back, so a relay keeps a digest until
// the next has acknowledged it.

const (
	// maxUnderway is how many of a train's wagons may wait in the radio, which one wake-up of a neighbour takes.
	maxUnderway = 4
	// A train's next relay should be between longHop ranges nearer to the next stop, and surelyInRange away.
	longHop, surelyInRange = 0.55, 0.9
	// Those that have used less than restedShare of their budget go first.
	restedShare = 0.62
	// stuckWait is how long a train that has no next relay waits before it tries them all again. A later one waits as long as it is late.
	stuckWait = 700 * time.Millisecond
	// runsOn is longer than most relays wait for their next turn, while trains run.
	runsOn = 3 * time.Minute
	// maxCarriedAge outlasts the longest journey, at the slowest schedule.
	maxCarriedAge = 20 * time.Minute
)

// carrier is a router's part in that. It is empty while links are up.
type carrier struct {
	passages   []*passage
	allowances allowances
	// busyUntil is runsOn after the last wagon came that no connected node had taken.
	busyUntil roster.Time
	// wellUntil is a period after the last receipt came by.
	wellUntil roster.Time
}

// TrainsRun reports whether the sensor has lately relayed digests along the levee, and no receipt.
func (r *Router) TrainsRun(now roster.Time) bool {
	return r.carrier.wellUntil <= now && now < r.carrier.busyUntil
}

// Carry puts the digest of the sensor's own alarming reading on the next train in each direction.
func (r *Router) Carry(now roster.Time, d report.Digest, standby bool) {
	x := r.here(now).x
	for _, eastward := range [...]bool{false, true} {
		w := Wagon{Train: r.timetable.Next(now, eastward, x), Load: []report.Carried{d.Carried(r.plan).Marked(standby)}}
		w.Stop = r.plan.SubregionAt(x)
		r.admit(now, r.self, &w)
	}
}

func (r *Router) hearWagon(now roster.Time, f transceiver.Frame) {
	r.tellSurge(now)
	if w, ok := r.timetable.parse(now, r.here(now).x, f.Payload); ok && r.allows(now, f.From, len(w.Load)) {
		r.admit(now, f.From, &w)
	}
}

// admit takes what an honest neighbour could have brought: recent digests from behind, on a train that is about due.
func (r *Router) admit(now roster.Time, from transceiver.Addr, w *Wagon) {
	x := r.here(now).x
	departs, here := r.timetable.Passes(w.Train, x), r.plan.SubregionAt(x)
	if departs.Sub(now) > mostEarly || now.Sub(departs) > mostLate || max(w.Stop-here, here-w.Stop) > 1+int(r.plan.Range/r.plan.Length) {
		return
	}
	if w.Deliveries == 0 && from != r.self {
		r.carrier.busyUntil = now.Add(runsOn)
	}
	p := r.passageOf(w.Train)
	if p == nil {
		p = &passage{Train: w.Train, departs: departs, due: departs, boarded: map[ticket]bool{},
			brought: map[consignment]int{}, ofSubregion: map[int]int{}, ofBringer: map[transceiver.Addr]int{}}
		r.carrier.passages = append(r.carrier.passages, p)
	}
	for _, c := range w.Load {
		d, ok := c.Digest(r.plan, now)
		if !ok || (d.Subregion-here)*w.Train.step() > 1 {
			continue
		}
		taken := r.plan.TimeOf(d.Slot)
		if age := now.Sub(taken); age > -TrainEvery && age < maxCarriedAge {
			p.board(passenger{carried: c, from: from, Itinerary: w.Itinerary, subregion: d.Subregion, severity: severity(r.plan, d.Claim), taken: taken})
		}
	}
	r.dispatch(now, p)
}

func (r *Router) passageOf(t Train) *passage {
	if i := slices.IndexFunc(r.carrier.passages, func(p *passage) bool { return p.Train == t }); i >= 0 {
		return r.carrier.passages[i]
	}
	return nil
}

func (c *carrier) due() roster.Time {
	due := roster.Never
	for _, p := range c.passages {
		if len(p.waiting) > 0 && len(p.underway) == 0 {
			due = min(due, p.due)
		}
		due = min(due, p.departs.Add(mostLate+1))
	}
	return due
}

func (r *Router) runTrains(now roster.Time) {
	r.carrier.passages = slices.DeleteFunc(r.carrier.passages, func(p *passage) bool { return now.Sub(p.departs) > mostLate })
	for _, p := range r.carrier.passages {
		r.dispatch(now, p)
	}
}

// dispatch sends a train's next wagons, if it is time. A part load waits for those ahead of it, since more may come.
func (r *Router) dispatch(now roster.Time, p *passage) {
	if now < p.due || len(p.waiting) == 0 || len(p.underway) == maxUnderway {
		return
	}
	here := r.here(now)
	r.review(now, p, here)
	p.rank()
	room := r.room(now)
	for len(p.waiting) > 0 && len(p.underway) < maxUnderway && (len(p.underway) == 0 || len(p.waiting) >= WagonLoad) {
		first := &p.waiting[0]
		if p.passed >= room || first.carried.Standby() && (p.passed >= standbyLoad || !r.Affords(now, carryStandby)) {
			p.waiting = nil
			return
		}
		to := transceiver.OfStorage(first.Stop)
		if r.atStop(now, p, first, here) && !p.stopAnswers && len(p.underway) > 0 {
			return // one wagon finds out whether the node has power
		} else if !r.atStop(now, p, first, here) {
			var ok bool
			if to, ok = r.nextRelay(now, p, here, first); !ok {
				r.solicitTowards(now, p.Eastward)
				p.failed, p.due = nil, now.Add(max(stuckWait, now.Sub(p.departs)))
				return
			}
		}
		w := Wagon{Train: p.Train, Itinerary: first.Itinerary}
		passengers := p.fill()
		for _, x := range passengers {
			w.Load = append(w.Load, x.carried)
		}
		p.count(to, passengers, 1)
		d := dispatched{to, w.Encode(), passengers}
		p.underway = append(p.underway, d)
		r.port.Transmit(transceiver.Frame{From: r.self, To: to, Payload: d.payload, Brief: true})
	}
}

// room returns how many of a train's digests the relay will pass on. It shrinks as the budget runs out, so that rank decides who is left.
func (r *Router) room(now roster.Time) int {
	if r.plan.TransmitBudget <= 0 {
		return trainLoad
	}
	left := float64(Own) - r.meter.share(now)/r.plan.TransmitBudget
	return int(trainLoad * min(1, left/float64(Own-Routine)))
}

// review moves on the digests that have passed their stop, and drops those that are to go no further.
func (r *Router) review(now roster.Time, p *passage, here point) {
	for i := range p.waiting {
		x := &p.waiting[i]
		if past := (here.x - storagePoint(r.plan, x.Stop).x) * float64(p.step()); past > 0 && !r.atStop(now, p, x, here) {
			x.Stop += p.step()
		}
	}
	enough := uint8(enoughDeliveries)
	if !r.Affords(now, secondDelivery) {
		enough = 1 // or junk would crowd out the reports of subregions that are well
	}
	p.waiting = slices.DeleteFunc(p.waiting, func(x passenger) bool {
		return x.Deliveries >= enough || x.Stop < 0 || x.Stop >= r.plan.Subregions() || (x.Stop-x.subregion)*p.step() > report.CarryReach
	})
}

// atStop reports whether this relay is to show a digest to its storage node.
func (r *Router) atStop(now roster.Time, p *passage, x *passenger, here point) bool {
	return here.distance(storagePoint(r.plan, x.Stop)) <= r.plan.Range && !slices.Contains(p.failed, transceiver.OfStorage(x.Stop)) && !r.calls.off(now, x.Stop)
}

// nextRelay picks, of the neighbours that are well ahead, the one that the train favours. Every sender favours
// the same, so a false position wins a relay little. Failing those, it takes the one furthest ahead.
func (r *Router) nextRelay(now roster.Time, p *passage, here point, x *passenger) (transceiver.Addr, bool) {
	goal := storagePoint(r.plan, x.Stop)
	if here.distance(goal) <= r.plan.Range {
		goal.x += float64(p.step()) * 2 * r.plan.Range // it did not answer here, and the next relay tries again
	}
	left, best, highest := here.distance(goal), transceiver.Broadcast, math.Inf(-1)
	for i, addr := range r.neighbours.addrs {
		n := &r.neighbours.last[i]
		there := n.at(now)
		away, gain := there.distance(here)/r.plan.Range, (left-there.distance(goal))/r.plan.Range
		if away >= 1 || gain <= 0 || slices.Contains(p.failed, addr) {
			continue
		}
		merit := gain - max(0, away-surelyInRange)*4
		switch {
		case n.load == overloaded:
			merit -= lastResortPrice
		case gain >= longHop && away <= surelyInRange:
			merit = 1 + p.favour(addr)
			if float64(n.load)/255*fullLoad < restedShare*r.plan.TransmitBudget {
				merit++
			}
		}
		if merit > highest {
			best, highest = addr, merit
		}
	}
	return best, best != transceiver.Broadcast
}

// favour is a number from 0 to 1 that is new for each train and relay.
func (t Train) favour(relay transceiver.Addr) float64 {
	n := (uint64(t.Number)<<1 | uint64(flag(1, t.Eastward))) * 0x9E3779B97F4A7C15
	for range 2 {
		n = (n ^ n>>31 ^ uint64(relay)) * 0xBF58476D1CE4E5B9
	}
	return float64(n>>11) / (1 << 53)
}

// sentWagon takes the outcome of a wagon's hop.
func (r *Router) sentWagon(now roster.Time, f transceiver.Frame, acknowledged bool) {
	for _, p := range r.carrier.passages {
		i := slices.IndexFunc(p.underway, func(d dispatched) bool { return d.to == f.To && bytes.Equal(d.payload, f.Payload) })
		if i < 0 {
			continue
		}
		passengers := p.underway[i].passengers
		p.underway = slices.Delete(p.underway, i, i+1)
		_, toStorage := f.To.Storage()
		p.stopAnswers = p.stopAnswers || toStorage && acknowledged
		for _, x := range passengers {
			switch {
			case !acknowledged:
			case toStorage:
				// A node that is cut off acknowledges frames too. The relay's own receipts show that this one is not.
				x.Stop, x.Deliveries = x.Stop+p.step(), x.Deliveries+flag(1, r.owner.Receipted())
			default:
				continue
			}
			p.waiting = append(p.waiting, x)
		}
		if !acknowledged {
			p.count(f.To, passengers, -1)
			p.failed = append(p.failed, f.To)
		}
		r.dispatch(now, p)
		return
	}
}
