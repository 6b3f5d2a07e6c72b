package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Stamps stop junk within a few hops. Allowances spare the flooder's own neighbours, and hold when many
// captured sensors have pooled their keys. Trains take ever new relays, so an honest neighbour seldom brings
// one, while a flooder must bring junk all the time. What is refused counts too, so one that keeps on has nothing carried.
const (
	// A neighbour may bring one train in each trainPrice, where sensors have usualCrowd neighbours.
	trainPrice, usualCrowd = 30 * time.Second, 30
	// Every train comes to a storage node, which counts digests instead.
	digestPrice    = time.Second / 24
	allowanceSaved = 100 * time.Second
	// A neighbour that brings patience more trains than that is no longer told that they are refused.
	patience    = 5
	maxBringers = 64
)

// allowances has the neighbours that have used some of theirs.
type allowances []allowance

type allowance struct {
	of transceiver.Addr
	// fullAt is when it will be whole again.
	fullAt roster.Time
}

// spent reports whether a neighbour has none left.
func (all allowances) spent(now roster.Time, of transceiver.Addr) bool {
	return slices.ContainsFunc(all, func(a allowance) bool { return a.of == of && a.fullAt.Sub(now) >= allowanceSaved })
}

// keepsOn reports whether a neighbour has gone on bringing trains well past its allowance.
func (all allowances) keepsOn(now roster.Time, of transceiver.Addr) bool {
	return all.spent(now.Add(patience*trainPrice), of)
}

// take charges a neighbour, and reports whether it had any left.
func (all *allowances) take(now roster.Time, from transceiver.Addr, price time.Duration) bool {
	allowed := !all.spent(now, from)
	i := slices.IndexFunc(*all, func(a allowance) bool { return a.of == from })
	if i < 0 {
		if len(*all) == maxBringers {
			least := slices.MinFunc(*all, func(a, b allowance) int { return int(a.fullAt - b.fullAt) })
			*all = slices.DeleteFunc(*all, func(a allowance) bool { return a == least })
		}
		i, *all = len(*all), append(*all, allowance{of: from})
	}
	a := &(*all)[i]
	a.fullAt = min(max(a.fullAt, now).Add(price), now.Add(allowanceSaved+(patience+1)*trainPrice))
	return allowed
}

// fare returns what a train costs between this relay and a neighbour. Where few sensors are in reach, the same pairs must pass on most trains.
func (r *Router) fare() time.Duration {
	crowd := r.crowd()
	return time.Duration(float64(trainPrice) * crowd * crowd * crowd)
}

// crowd returns the sensors within reach as a share of usualCrowd, up to 1.
func (r *Router) crowd() float64 {
	reach := r.reach() / r.plan.Range
	return min(1, float64(1+len(r.neighbours.addrs))*reach*reach/usualCrowd)
}
