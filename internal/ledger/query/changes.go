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
	// Before is a version that the slot had already, and one of another subregion if there is one.
	Before      Version
	First, Last roster.Period
}

// Version says where a reading or a digest lies. The zero Version is none.
type Version struct {
	Subregion int32
	// X is known only of a reading.
	X                 uint8
	Exists, IsReading bool
}
