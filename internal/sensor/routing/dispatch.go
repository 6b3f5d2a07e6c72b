package routing

import (
	"bytes"
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// No receipt comes back for a carried digest, so it must not be let go on any hop until the next relay has it.

const (
	// maxUnderway is how many of a train's wagons may wait in the radio, which one wake-up of a neighbour takes.
	maxUnderway = 4
	// A train's hop is within the sensor's reach, and within surelyInRange ranges. It should gain longHop of the shorter.
	surelyInRange, longHop = 0.9, 0.61
	// Relays that have used less than restedShare of their budget go first.
	restedShare = 0.62
	// Among tired relays, tiredPrice is the hops of progress that a whole budget is worth.
	tiredPrice = 8
	// After aloneAfter misses in a row, a sensor gives a train one try in aloneWait.
	aloneAfter, aloneWait = 10, 15 * time.Second
	// fullTrain is the airtime that it takes to pass on trainLoad, with retries.
	fullTrain = 180 * time.Millisecond
	// stuckWait is how long a train that has no next relay waits before it tries them all again. A later one waits as long as it is late, up to longestWait.
	stuckWait, longestWait = 700 * time.Millisecond, 20 * time.Second
)

// dispatch sends a train's next wagons, if it is time. A part load waits for those ahead of it, since more may come.
func (r *Router) dispatch(now roster.Time, p *passage) {
	if now < p.due || len(p.waiting) == 0 || len(p.underway) == maxUnderway {
		return
	}
	here := r.here(now)
	r.review(now, p, here)
	if p.Rolls {
		r.answerRoll(now, p, here)
	}
	p.rank()
	room := r.room(now, p.Train)
	for len(p.waiting) > 0 && len(p.underway) < maxUnderway && (len(p.underway) == 0 || len(p.waiting) >= p.wagonLoad()) {
		first := &p.waiting[0]
		if p.passed >= room || first.Standby() && !r.hasRoomForStandbys(now, p) {
			p.waiting = nil
			return
		}
		if stop := transceiver.OfStorage(first.Stop); r.canCall(now, here, first.Stop) && !slices.Contains(p.failed, stop) {
			if !p.stopAnswers && len(p.underway) > 0 {
				return // one wagon finds out whether the node has power
			}
			r.sendWagon(p, stop, false)
			continue
		}
		next, ok := r.nextRelay(now, p, here, first.Stop)
		if !ok {
			r.solicitTowards(now, p.Eastward)
			p.failed, p.due = nil, now.Add(max(stuckWait, min(now.Sub(p.departs), longestWait)))
			p.setbacks++
			return
		}
		if !p.sentTo(next) {
			p.handed[next] = nil
			r.carrier.ours.take(now, next, r.fare()*3/2) // on the safe side of the neighbour's own count
		}
		r.sendWagon(p, next, p.setbacks >= insistAfter || r.hasUsed(r.neighbours.find(next), wholeTrain))
	}
}

func (r *Router) sendWagon(p *passage, to transceiver.Addr, insists bool) {
	passengers := p.fill()
	w := Wagon{Train: p.Train, Itinerary: passengers[0].Itinerary, Insists: insists}
	for _, x := range passengers {
		if p.Rolls {
			w.Rolls = append(w.Rolls, *x.roll)
		} else {
			w.Load = append(w.Load, x.Ticket)
		}
	}
	p.count(to, passengers, 1)
	d := dispatched{to: to, payload: w.Encode(), passengers: passengers}
	p.underway = append(p.underway, d)
	r.port.Transmit(transceiver.Frame{From: r.self, To: to, Payload: d.payload, Brief: true})
}

// room returns how many of a train's passengers the relay will pass on. It shrinks as the budget runs out, so that rank decides who is left.
func (r *Router) room(now roster.Time, t Train) int {
	whole, need := trainLoad/WagonLoad*t.wagonLoad(), Own
	if r.plan.TransmitBudget <= 0 {
		return whole
	}
	if t.Rolls && r.owner.InFlood() {
		need = rollCallInFlood
	} else if t.Rolls {
		need = rollCall
	}
	left := (float64(need)*r.plan.TransmitBudget - r.meter.share(now)) * float64(budgetWindow)
	return int(float64(whole) * min(1, left/float64(fullTrain)))
}

// hasRoomForStandbys reports whether the train is far from full, and the relay would still take a resend.
// Where hops are shorter, each relay has more trains to carry, so the limit is lower.
func (r *Router) hasRoomForStandbys(now roster.Time, p *passage) bool {
	if r.carrier.traffic.seated.at(now) > busyLoad {
		return false
	}
	worth := retry
	if r.TrainsRun(now) {
		worth = hurry // there is no other way out
	}
	shorter := r.trainHop() / (surelyInRange * r.plan.Range)
	return float64(p.passed) < standbyLoad*shorter*shorter && !r.pressure(now).refuses(worth)
}

// trainHop returns the longest hop that a train takes by choice, in metres.
func (r *Router) trainHop() float64 { return min(r.reach(), surelyInRange*r.plan.Range) }

// review moves on the digests that are not to be shown to their stop, and drops those that are to go no further.
func (r *Router) review(now roster.Time, p *passage, here point) {
	for i := range p.waiting {
		x := &p.waiting[i]
		stop := storagePoint(r.plan, x.Stop)
		past, inRange := (here.x-stop.x)*float64(p.step()) > 0, here.distance(stop) <= r.plan.Range
		if inRange && r.knownCutOff(now, x.Stop) || past && (!inRange || r.givesUp(now, p, x.Stop)) {
			x.Stop += p.step()
		}
	}
	// The first node may be captured, and can tire the relays around it. So a tired one spares itself only the standbys.
	tired, noRepeats := !r.Affords(now, secondDelivery), !r.Affords(now, relayedRepeat)
	p.waiting = slices.DeleteFunc(p.waiting, func(x passenger) bool {
		return x.Deliveries >= enoughDeliveries || x.Deliveries > 0 && tired && x.Standby() ||
			x.class == repeatClass && noRepeats ||
			!r.plan.Joined(x.subregion, x.Stop) || (x.Stop-x.subregion)*p.step() > roster.CarryReach
	})
}

// canCall reports whether a storage node is in range, and not known to be without power.
func (r *Router) canCall(now roster.Time, here point, node int) bool {
	return here.distance(storagePoint(r.plan, node)) <= r.plan.Range && !r.calls.longOff(now, node)
}

// givesUp reports whether a train is to go on without having been shown to a node. That may be the only way out, and if it
// has answered lately, the fault may be this relay's link. Then the train goes nearer, until no relay is left to try.
func (r *Router) givesUp(now roster.Time, p *passage, node int) bool {
	return r.calls.longOff(now, node) && (p.setbacks > 0 || now.Sub(r.calls.answered) > 2*offFor)
}

// nextRelay picks, of the neighbours that are well on the way to a stop, the one that the train favours. Every sender favours
// the same, so a false position wins a relay little. Failing those, it takes the one furthest ahead.
func (r *Router) nextRelay(now roster.Time, p *passage, here point, stop int) (transceiver.Addr, bool) {
	goal := storagePoint(r.plan, stop)
	if here.distance(goal) <= r.plan.Range && r.givesUp(now, p, stop) {
		goal.x += float64(p.step()) * 2 * r.plan.Range
	}
	left, hop := here.distance(goal), r.trainHop()
	best, highest := transceiver.Broadcast, math.Inf(-1)
	for i, addr := range r.neighbours.addrs {
		n := &r.neighbours.last[i]
		there := n.at(now)
		away, gain := there.distance(here)/hop, (left-there.distance(goal))/hop
		if away*hop >= r.plan.Range || gain <= 0 || slices.Contains(p.failed, addr) {
			continue
		}
		merit := gain - max(0, away-1)*4
		switch {
		case r.carrier.ours.spent(now, addr) && !p.sentTo(addr):
			merit -= 2 * lastResortPrice
		case r.hasUsed(n, wholeTrain):
			merit -= lastResortPrice + tiredPrice*(float64(n.load)/overloaded-float64(wholeTrain))
		case gain >= longHop && away <= 1:
			merit = 1 + p.favour(addr)
			if !r.hasUsed(n, restedShare) {
				merit++
			}
		}
		if merit > highest {
			best, highest = addr, merit
		}
	}
	return best, best != transceiver.Broadcast
}

// hasUsed reports whether a neighbour had used that share of its budget, at its last beacon.
func (r *Router) hasUsed(n *neighbour, share Need) bool {
	return n.load == overloaded || r.plan.TransmitBudget > 0 && float64(n.load)/255*fullLoad >= float64(share)*r.plan.TransmitBudget
}

// favour is a number from 0 to 1 that is new for each train and relay.
func (t Train) favour(relay transceiver.Addr) float64 {
	n := (uint64(t.Number)<<1 | uint64(flag(1, t.Eastward)) | uint64(flag(1, t.Rolls))<<48) * 0x9E3779B97F4A7C15
	for range 2 {
		n = (n ^ n>>31 ^ uint64(relay)) * 0xBF58476D1CE4E5B9
	}
	return float64(n>>11) / (1 << 53)
}

// unreachable notes a hop's outcome, and reports whether no neighbour seems to hear this sensor.
// Trying each of them for every train would leave it no budget for its own readings, for minutes after it is heard again.
func (r *Router) unreachable(f transceiver.Frame, acknowledged bool) bool {
	if acknowledged {
		r.carrier.misses = 0
	} else if f.Airtime > 0 {
		r.carrier.misses++
	}
	return r.carrier.misses >= aloneAfter
}

// sentWagon takes the outcome of a wagon's hop.
func (r *Router) sentWagon(now roster.Time, f transceiver.Frame, acknowledged bool) {
	if len(f.Payload) == wagonHeader && !acknowledged {
		r.refuseAgain(now, f)
	}
	for _, p := range r.carrier.passages {
		i := slices.IndexFunc(p.underway, func(d dispatched) bool { return d.to == f.To && bytes.Equal(d.payload, f.Payload) })
		if i < 0 {
			continue
		}
		d := p.underway[i]
		p.underway = slices.Delete(p.underway, i, i+1)
		_, toStorage := f.To.Storage()
		if !toStorage && r.unreachable(f, acknowledged) {
			p.due = now.Add(aloneWait)
		}
		switch {
		case !acknowledged || d.refused:
			p.recall(f.To, d.passengers)
		case toStorage:
			p.stopAnswers = true
			for _, x := range d.passengers {
				// A node that is cut off acknowledges frames too. The relay's own receipts show that this one is not.
				x.Stop, x.Deliveries = x.Stop+p.step(), x.Deliveries+flag(1, r.owner.Receipted())
				p.waiting = append(p.waiting, x)
			}
		default:
			p.handed[f.To] = append(p.handed[f.To], d.passengers...)
		}
		r.dispatch(now, p)
		return
	}
}
