package routing

import (
	"slices"
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Nobody on the way can check a digest's tag, so junk can claim the highest band. But trains take ever new
// relays, so an honest neighbour seldom brings one, while a captured one must bring junk all the time.
// What a neighbour brings beyond its allowance is marked as spare, and stays so.
const (
	// allowedPerSecond is for each neighbour. A flooder's thirty neighbours together allow less than half of what trains can take.
	allowedPerSecond = 0.5
	allowanceSaved   = time.Duration(trainLoad / allowedPerSecond * float64(time.Second))
	// stopAllowance is how many times that a storage node allows, since every train comes to it.
	stopAllowance = 16
	maxBringers   = 64
)

// allowances has the neighbours that have used some of theirs.
type allowances []allowance

type allowance struct {
	of transceiver.Addr
	// fullAt is when it will be whole again.
	fullAt roster.Time
}

// take reports whether a neighbour may bring one more digest. Its allowance grows at so many times the usual rate.
func (all *allowances) take(now roster.Time, from transceiver.Addr, times float64) bool {
	i := slices.IndexFunc(*all, func(a allowance) bool { return a.of == from })
	if i < 0 {
		if len(*all) == maxBringers {
			least := slices.MinFunc(*all, func(a, b allowance) int { return int(a.fullAt - b.fullAt) })
			*all = slices.DeleteFunc(*all, func(a allowance) bool { return a == least })
		}
		i, *all = len(*all), append(*all, allowance{of: from})
	}
	a := &(*all)[i]
	if a.fullAt.Sub(now) >= time.Duration(float64(allowanceSaved)/times) {
		return false
	}
	a.fullAt = max(a.fullAt, now).Add(time.Duration(float64(time.Second) / allowedPerSecond / times))
	return true
}
