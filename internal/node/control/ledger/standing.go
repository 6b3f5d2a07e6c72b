package ledger

import (
	"example.com/levee/internal/node/control/alarm"
	"example.com/levee/internal/node/control/availability"
)

// Standing is what the ledger cannot know of a subregion by itself.
type Standing struct {
	Facts availability.Facts
	// Doubts are the spans that misbehaviour alarms cover.
	Doubts []alarm.Doubt
}
