package danger

import (
	"slices"

	"example.com/levee/internal/ledger/observed"
	"example.com/levee/internal/proto/roster"
)

// Only alarming readings are carried, so alone they would meet any share. They therefore count
// among all that the subregion's sensors have taken, up to the newest: digests are still on their way for the time after that.

// Outage is what is known of a subregion, and a kind, in a window that has carried readings.
type Outage struct {
	// Sensors is how many take readings there. The Dead do not, and are not counted as heard either.
	Sensors int
	Dead    map[roster.SensorID]bool
	// Strays says that its storage node has been working all along.
	Strays bool
}

// newestCarried returns when the last of some readings, which are oldest first, was taken that is carried, or 0.
func newestCarried(readings []Reading) roster.Time {
	for i := len(readings) - 1; i >= 0; i-- {
		if readings[i].Carried {
			return readings[i].Taken
		}
	}
	return 0
}

// Marked returns a copy of the readings that were taken since some time, oldest first, with Stray and Among set.
// Each carried one brings the unheard since the one before, so any part of a long window has its own.
func (o Outage) Marked(plan *roster.Plan, window []Reading, since roster.Time) []Reading {
	window = slices.Clone(window)
	var heard int
	var brought int32
	for i := range window {
		h := &window[i]
		if o.counts(h) {
			heard++
		}
		if h.Carried {
			unheard := o.lacking(plan, heard, since, h.Taken)
			h.Stray, h.Among, brought = o.Strays, unheard-brought, unheard
		}
	}
	return window
}

// unheard is the sum of Among that Marked would give, for readings that end with a carried one.
func (o Outage) unheard(plan *roster.Plan, window []Reading, since roster.Time) int32 {
	heard := len(window)
	for i := 0; len(o.Dead) > 0 && i < len(window); i++ {
		if !o.counts(&window[i]) {
			heard--
		}
	}
	return o.lacking(plan, heard, since, window[len(window)-1].Taken)
}

func (o Outage) counts(h *Reading) bool { return h.Carried || len(o.Dead) == 0 || !o.Dead[h.Sensor] }

// lacking returns how many more readings than were heard the sensors have taken in some time.
func (o Outage) lacking(plan *roster.Plan, heard int, from, to roster.Time) int32 {
	return int32(max(0, int(observed.UsualOf(plan, o.Sensors, to.Sub(from)))-heard))
}
