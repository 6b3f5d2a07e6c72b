package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Nobody on the way can check a digest's tag, so junk can claim the highest band. But trains take ever new
// relays, so an honest neighbour seldom brings one, while a flooder must bring junk all the time.
// What is refused counts too, so one that keeps on has nothing carried.
const (
	// allowedPerSecond is for each neighbour of a sensor that has usualCrowd of them.
	allowedPerSecond, usualCrowd = 3.0, 30
	allowanceSaved               = 100 * time.Second
	// stopAllowance is how many times that a storage node allows, since every train comes to it.
	stopAllowance = 8
	maxBringers   = 64
)

// allowances has the neighbours that have used some of theirs.
type allowances []allowance

type allowance struct {
	of transceiver.Addr
	// fullAt is when it will be whole again.
	fullAt roster.Time
}

// take reports whether a neighbour may bring a wagon of n digests, on so many times the usual allowance.
func (all *allowances) take(now roster.Time, from transceiver.Addr, n int, times float64) bool {
	i := slices.IndexFunc(*all, func(a allowance) bool { return a.of == from })
	if i < 0 {
		if len(*all) == maxBringers {
			least := slices.MinFunc(*all, func(a, b allowance) int { return int(a.fullAt - b.fullAt) })
			*all = slices.DeleteFunc(*all, func(a allowance) bool { return a == least })
		}
		i, *all = len(*all), append(*all, allowance{of: from})
	}
	a := &(*all)[i]
	allowed := a.fullAt.Sub(now) < allowanceSaved
	price := time.Duration(float64(n) * float64(time.Second) / allowedPerSecond / times)
	a.fullAt = min(max(a.fullAt, now).Add(price), now.Add(allowanceSaved+5*TrainEvery))
	return allowed
}

// allows applies that at a relay. Where sensors are few, the same pairs must pass on most trains.
func (r *Router) allows(now roster.Time, from transceiver.Addr, n int) bool {
	fewer := max(1, usualCrowd/float64(1+len(r.neighbours.addrs)))
	return r.carrier.allowances.take(now, from, n, fewer*fewer)
}
