package routing

import (
	"math"
	"time"

	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// A report goes to its further backup only when the nearer one does not answer. So a relay that
// passes on the answers to many such reports knows that one backup stands in for a whole subregion.

const (
	// Each such answer counts for longWayCounts, and the relay believes it while more than longWayAfter are counted.
	longWayCounts, longWayAfter, longWayMost = 90 * time.Second, 2, 10
)

// choseLongWay reports whether a report's first sending to a backup is to one that is further away than a subregion is long.
func (r *Router) choseLongWay(h *report.Header, holder uint8) bool {
	x, _ := r.plan.StorageAt(r.Destination(h, holder))
	return h.Attempt <= 1 && math.Abs(x/r.plan.Length-float64(h.Subregion)-(float64(h.X)+0.5)/256) > 1
}

func (r *Router) countLongWay(now roster.Time) {
	r.longWayUntil = min(max(now, r.longWayUntil).Add(longWayCounts), now.Add(longWayMost*longWayCounts))
}

// OnLongWay reports whether the sensor has lately relayed the answers to several such reports.
func (r *Router) OnLongWay(now roster.Time) bool {
	return r.longWayUntil.Sub(now) > longWayAfter*longWayCounts
}
