package ledger

import (
	"example.com/levee/internal/node/alarm"
	"example.com/levee/internal/node/availability"
)

// Standing is what a label depends on besides the ledger: the state of the subregion's storage
// and alarms when its probes were answered. Proofs store it.
type Standing struct {
	Facts availability.Facts
	// Doubts are the intervals that misbehaviour alarms cover.
	Doubts []alarm.Doubt
}
