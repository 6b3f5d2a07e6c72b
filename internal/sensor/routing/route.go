package routing

import (
	"math"
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// The price of a next hop is the distance still to go, in reaches: see
// Router.reach. These are what else adds to it.
const (
	// edgePrice is for a neighbour at the very edge of reach, which may have left.
	// It goes on rising beyond, where links are poor.
	edgePrice = 0.5
	// loadPrice is for a neighbour as loaded as the other candidates, and grows
	// with the fourth power of that ratio. An absolute price would, where all
	// are loaded, buy short hops that load them all the more.
	loadPrice = 0.2
	// lightLoad, in the units of Beacon.Load, keeps small differences among idle
	// neighbours from counting.
	lightLoad = 15
	// extraHopPrice is for a neighbour out of storage's reach.
	extraHopPrice = 0.15
	// noisePrice breaks ties differently at each sender, or all would pick one relay.
	noisePrice = 0.15
	// lanePrice and lastResortPrice outweigh any progress: they are paid only
	// when there is no other good relay.
	lanePrice       = 1
	lastResortPrice = 3
	// strikePrice is for each strike against a relay.
	strikePrice = 0.15
	// resendNoisePrice keeps resends from converging on the best-placed relay,
	// which may be what lost the first sending.
	resendNoisePrice = 0.8
	// lateNoisePrice does that for old readings, which are many and must take good hops.
	lateNoisePrice = 0.3
	// shortHopPrice keeps a lane from being followed in steps so short that an
	// error in a position turns them into a loop.
	shortHopPrice = 0.8
	// fadePrice is for a link that has just failed.
	fadePrice = 1
	// waitPrice is for each second that an urgent report would wait for a neighbour to wake.
	waitPrice = 2
)

// radioLead is how long a frame may take to reach the sensor's own radio.
const radioLead = 3 * time.Millisecond

// In reaches.
const (
	// lastHop is how near storage a relay must seem, to be trusted to reach it.
	lastHop = 0.96
	// shortHop is the least progress that is worth a hop.
	shortHop = 0.2
	// Dead reckoning drifts, so the rim of the reach is in doubt: this much
	// when a beacon is new, and more for each period of its age.
	newDoubt, periodDoubt = 0.04, 0.08
)

// sidestep is how much ground, in radio ranges, a parcel may lose to get round a void.
const sidestep = 0.4

// LaneOf returns the lane, from 1 to Lanes, that a sensor relays for by choice.
func LaneOf(a transceiver.Addr) uint8 { return uint8(a%Lanes) + 1 }

// candidate is a neighbour in range, with its distances in reaches.
type candidate struct {
	index      int
	left, away float64
}

// choose returns the cheapest relay that is nearer to goal than within metres.
func (r *Router) choose(now roster.Time, j *job, here, goal point, within float64) (transceiver.Addr, bool) {
	var buf [48]candidate
	candidates, reach, loads := buf[:0], r.reach(), 0
	for i := range r.neighbours.last {
		n := &r.neighbours.last[i]
		p := n.at(now)
		if left2, away2 := p.distance2(goal), p.distance2(here); left2 < within*within && away2 < r.plan.Range*r.plan.Range {
			candidates = append(candidates, candidate{i, math.Sqrt(left2) / reach, r.longest(now, n, math.Sqrt(away2)) / reach})
			loads += int(n.load)
		}
	}
	usualLoad := lightLoad + float64(loads)/float64(len(candidates))
	shortOf := max(lastHop, here.distance(goal)/reach-shortHop)

	wait := r.waitPrices(now, j.urgent)

	best, cheapest, shunned := transceiver.Broadcast, math.Inf(1), false
	for _, c := range candidates {
		price := r.price(now, j, c, usualLoad)
		if c.left > shortOf {
			price += shortHopPrice
		}
		addr := r.neighbours.addrs[c.index]
		if n := &r.neighbours.last[c.index]; n.load == overloaded && !j.urgent || n.pressure.refuses(j.rank.aged(&j.header)) {
			shunned = true
			continue // it would only spend a link acknowledgement on dropping the report
		}
		price += wait(addr)
		if price >= cheapest || addr == j.from || slices.Contains(j.tried[:j.tries], addr) {
			continue
		}
		price += r.historyPrice(now, j, addr)
		if price < cheapest {
			best, cheapest = addr, price
		}
	}
	if shunned && best == transceiver.Broadcast {
		r.refused = now // on the neighbours' behalf, who never see the report
	}
	return best, best != transceiver.Broadcast
}

// waitPrices returns what each neighbour's sleep adds to its price.
func (r *Router) waitPrices(now roster.Time, urgent bool) func(transceiver.Addr) float64 {
	cell, counts := transceiver.Cell(0), urgent && r.schedule.Sleeps()
	if counts {
		cell = r.schedule.NextCell(now.Add(radioLead))
	}
	return func(neighbour transceiver.Addr) float64 {
		if !counts {
			return 0
		}
		return waitPrice * r.schedule.Wait(neighbour, cell).Seconds()
	}
}

// price is the part of a relay's price that comes from its beacon.
func (r *Router) price(now roster.Time, j *job, c candidate, usualLoad float64) float64 {
	n := &r.neighbours.last[c.index]
	price := c.left
	if r.spread {
		// Every relay in reach of storage is one hop from it.
		price = lastHop
		if c.left > lastHop {
			price = c.left + extraHopPrice
		}
		load := (lightLoad + float64(n.load)) / usualLoad
		// A relay that drops reports is idle. That must not win it these. Fresh resends to
		// the primary are few enough to ignore load, but failover and backlogs must still be spread.
		if resend := j.header.Attempt > 0; resend && j.parcel.Holder == 0 && !j.rank.late() {
			load = 1
		} else if resend || j.urgent {
			load = max(1, load)
		}
		price += loadPrice*load*load*load*load + noisePrice*r.random.Float64()
	}
	if j.rank.late() {
		price += lateNoisePrice * r.random.Float64()
	} else if j.header.Attempt > 0 {
		price += resendNoisePrice * r.random.Float64()
	}
	if n.load == overloaded {
		price += lastResortPrice
	}
	doubt := newDoubt + periodDoubt*float64(now-n.heard)/float64(r.plan.Period)
	return price + r.coursePrice(now, n) + edgePrice*max(0, c.away-(1-doubt))/doubt
}

// historyPrice is the part of a relay's price that comes from how it has served this sensor
// lately.
func (r *Router) historyPrice(now roster.Time, j *job, relay transceiver.Addr) float64 {
	price := strikePrice * r.strikes.against(now, relay)
	if r.faded.has(now, relay) {
		price += fadePrice
	}
	if j.parcel.Lane != 0 && j.parcel.Lane != LaneOf(relay) {
		price += lanePrice
	}
	// A resend leaves each sensor by another hop than the earlier sendings did,
	// even if they seemed answered: a relay cannot tell a forged receipt.
	if j.header.Attempt > 0 && slices.ContainsFunc(r.paths.list, func(p path) bool { return p.slot == j.header.Slot && p.to == relay }) {
		price += lastResortPrice
	}
	return price
}

// Nearby picks a neighbour that is well within reach and has not failed this
// sensor, of the given lane if there is one. The pick is random, so a captured
// neighbour cannot arrange to be it every time.
func (r *Router) Nearby(now roster.Time, lane uint8) (roster.SensorID, bool) {
	here, j, wait := r.here(now), job{parcel: Parcel{Lane: lane}}, r.waitPrices(now, true)
	best, cheapest, reach := transceiver.Broadcast, math.Inf(1), r.reach()
	for i, addr := range r.neighbours.addrs {
		n := &r.neighbours.last[i]
		if away := n.at(now).distance(here); away < r.plan.Range && n.load != overloaded && !n.pressure.refuses(hurry) {
			price := 4*max(0, away/reach-0.75) + r.historyPrice(now, &j, addr) + r.random.Float64()/2
			price += wait(addr)
			if price < cheapest {
				best, cheapest = addr, price
			}
		}
	}
	return best.Sensor()
}

// strikes is the record of the relays that have failed this sensor lately.
// Strikes only raise a price: when storage is down every relay earns them.
type strikes []strike

type strike struct {
	relay transceiver.Addr
	count float32
	at    roster.Time
}

const (
	maxStruck   = 16
	maxStrikes  = 12
	strikeFades = 20 * time.Second

	// Strikes for what a relay did.
	noReceipt       = 1.5
	noAlarmReceipt  = 4
	falseAnswer     = 4
	receiptReturned = -1
)

func (s *strike) left(now roster.Time) float64 {
	return max(0, float64(s.count)-float64(now-s.at)/float64(strikeFades))
}

func (t strikes) against(now roster.Time, relay transceiver.Addr) float64 {
	for i := range t {
		if t[i].relay == relay {
			return t[i].left(now)
		}
	}
	return 0
}

func (t *strikes) add(now roster.Time, relay transceiver.Addr, count float64) {
	count = min(maxStrikes, count+t.against(now, relay))
	*t = slices.DeleteFunc(*t, func(s strike) bool { return s.relay == relay || s.left(now) == 0 })
	if count <= 0 {
		return
	}
	if len(*t) == maxStruck {
		*t = slices.Delete(*t, 0, 1)
	}
	*t = append(*t, strike{relay, float32(count), now})
}

// fades is the links that failed last. Loss comes in bursts of seconds.
type fades [4]struct {
	to transceiver.Addr
	at roster.Time
}

const fadeLasts = 4 * time.Second

func (f *fades) add(now roster.Time, to transceiver.Addr) {
	copy(f[1:], f[:])
	f[0].to, f[0].at = to, now
}

// within reports whether any link has failed in the last d.
func (f *fades) within(now roster.Time, d time.Duration) bool {
	return f[0].at != 0 && now.Sub(f[0].at) < d
}

func (f *fades) has(now roster.Time, to transceiver.Addr) bool {
	for _, link := range f {
		if link.to == to && now.Sub(link.at) < fadeLasts {
			return true
		}
	}
	return false
}
