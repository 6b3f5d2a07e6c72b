package roster

import (
	"math"
	"time"
)

const (
	// ContactLimit is for how long a storage node may reach no sensor before its subregion is unavailable.
	// With the time that a probe can be queued, it is within the promised 3 s.
	ContactLimit = 2500 * time.Millisecond
	// With denseNeighbours in range on average, a node nearly always has some.
	denseNeighbours = 8
	// With fewer than leastNeighbours it so often has none that ContactLimit would keep a healthy subregion unavailable for much of the time.
	leastNeighbours = 4
	// A node may hear no report for the time in which quietReports are due, and leastQuiet at least.
	leastQuiet   = 9 * time.Second
	quietReports = 9
	// With fewer than unbrokenNeighbours, the chain of sensors at times breaks on both sides of the node. The one or
	// two that it still reaches report once a period.
	unbrokenNeighbours = 20
	// With fewer than fewNeighbours, the sensors often all walk out of range. That
	// time then grows by voidTime for each time over that they fall short.
	fewNeighbours = 12
	voidTime      = 45 * time.Second
	longestQuiet  = 10 * time.Minute
)

// RadioQuiet returns for how long storage node s may hear no report, and may reach no sensor, before its subregion is
// unavailable. For lull more than that limit, it may be only because they have all walked out of its range.
func (p *Plan) RadioQuiet(s int) (quiet, limit, lull time.Duration) {
	area := p.Length * p.Width
	neighbours := float64(p.Sensors[s]) * min(area, 2*p.Range*p.Width, math.Pi*p.Range*p.Range) / area
	void := time.Duration(min(float64(voidTime)*(fewNeighbours/neighbours-1), float64(longestQuiet)))
	quiet = max(leastQuiet, quietReports*p.Period/time.Duration(p.Sensors[s]), void)
	switch {
	case neighbours >= denseNeighbours:
		limit = ContactLimit
	case neighbours >= leastNeighbours:
		limit, lull = ContactLimit, quiet-ContactLimit
	default:
		limit = quiet
	}
	if neighbours < unbrokenNeighbours {
		quiet = max(quiet, p.Period+leastQuiet)
	}
	return quiet, limit, lull
}
