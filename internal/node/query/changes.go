package query

import "example.com/levee/internal/proto/roster"

// Changes is a link in the list of what a ledger has gained. The ledger holds only the last link,
// which is empty, so the others live only while a query that began before them is being answered.
// The ledger's lock guards every link.
type Changes struct {
	Heard []Heard
	Next  *Changes
}

// Heard is a run of one sensor's slots, First to Last inclusive, that have gained a reading or a digest in one subregion.
type Heard struct {
	Sensor    roster.SensorID
	Subregion int32
	// Before is a subregion that had a version of the slot already, and another if there is one. It is Unheard if none had.
	Before      int32
	First, Last roster.Period
}

// Unheard is the Before of slots that were silent.
const Unheard = -1
