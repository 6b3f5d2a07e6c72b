package ledger

import (
	"example.com/levee/internal/ledger/availability"
	"example.com/levee/internal/proto/roster"
)

// Standing is what a label depends on besides the ledger: the state of the subregion's storage
// and alarms when its probes were answered. Proofs store it.
type Standing struct {
	Facts availability.Facts
	// Doubts are the intervals that misbehaviour alarms cover.
	Doubts []availability.Doubt
	// Overdue is lag before now, or 0. While storage is not available, no later slot is
	// a gap: another replica may have set the watermark by readings that this one cannot fetch.
	Overdue roster.Time
	// Deleted is the time before which the subregion's log has expired. A ledger that was filled
	// since has not heard of those slots, and they are no gaps. No proof reaches before it.
	Deleted roster.Time `cbor:"-" json:"-"`
}
