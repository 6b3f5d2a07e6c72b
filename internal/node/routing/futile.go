package routing

import (
	"time"

	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/transceiver"
)

// Every train must pass the sensors around a storage node. If that has no power, they would spend
// their budgets on calling it. So once a relay has failed offAfter times in a row, it tries only every offFor.
const offAfter, offFor = 3, 8 * time.Second

// callsToStorage is the latest frames in a row that a storage node has not acknowledged.
type callsToStorage struct {
	node     transceiver.Addr
	failures int
	last     roster.Time
}

func (c *callsToStorage) note(now roster.Time, to transceiver.Addr, acknowledged bool) {
	if _, toStorage := to.Storage(); !toStorage {
		return
	}
	if acknowledged || to != c.node {
		*c = callsToStorage{node: to}
	}
	if !acknowledged {
		c.failures, c.last = c.failures+1, now
	}
}

func (c *callsToStorage) off(now roster.Time, node int) bool {
	return c.node == transceiver.OfStorage(node) && c.failures >= offAfter && now.Sub(c.last) < offFor
}

// givesWay reports whether a report would only take the budget that trains need.
func (r *Router) givesWay(now roster.Time, destination int, holder uint8) bool {
	return r.TrainsRun(now) && r.owner.Unheard() && (r.calls.off(now, destination) || holder != 0 && !r.Affords(now, futileFailover))
}
