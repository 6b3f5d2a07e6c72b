// Package observed has the form in which the ledger hands readings to whoever judges them.
package observed

import (
	"time"

	"example.com/levee/internal/proto/roster"
)

// Reading is what is known of one slot. It is a stored format.
type Reading struct {
	Taken  roster.Time
	Sensor roster.SensorID
	// Value holds just one if the reading has arrived, and is otherwise its band.
	Value roster.Range
	// Among and Stray are for a carried reading, and the ledger leaves them unset. Carried ones
	// alone would meet any share, so each brings with it the Among others that nobody has heard.
	Among int32
	// X is its cell, if Placed. For a band, that is where the sensor was last known to be.
	X      uint8
	Placed bool
	// Carried says that it came along the levee from an outage, as only alarming readings do.
	Carried bool
	// Stray says that its storage node has been working, so that what that logged is a fair sample.
	Stray bool
}

// Stamp changes whenever what the ledger gives for one subregion and period may have.
type Stamp uint64

// UsualOf returns how many readings so many sensors take in some time. Where there is none, one may still visit.
func UsualOf(plan *roster.Plan, sensors int, over time.Duration) float64 {
	return float64(max(1, sensors)) * over.Seconds() / plan.Period.Seconds()
}
