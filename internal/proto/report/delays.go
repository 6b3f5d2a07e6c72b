package report

import (
	"slices"
	"time"
)

// maxDelay bounds what a relay or a backup that holds answers back can add to a wait.
const maxDelay = 1500 * time.Millisecond

// Delays estimates what the backhaul adds to every receipt, from one measurement in each period. A sensor and its
// primary each keep one, so the primary knows when the sensor will lose patience.
type Delays struct {
	latest [7]time.Duration
	count  int
}

// Add takes a measurement.
func (d *Delays) Add(delay time.Duration) {
	d.latest[d.count%len(d.latest)] = delay
	d.count++
}

// Usual returns the median of the latest, or 0 before the first.
func (d *Delays) Usual() time.Duration {
	latest := d.latest
	known := latest[:min(d.count, len(latest))]
	if len(known) == 0 {
		return 0
	}
	slices.Sort(known)
	return max(0, min(maxDelay, known[(len(known)-1)/2]))
}
