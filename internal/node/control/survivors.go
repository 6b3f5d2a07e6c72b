package control

import (
	"slices"
	"time"

	"example.com/levee/api"
	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// lostLingers is how long after a restore the lost network's sensors may still have been running.
const lostLingers = time.Hour

// blameable returns the witness records with false tags that may be held against a report's sender. The lost
// network may have had sensors that the backup lacks, and a record of one spoils all that share its tag.
func (rd *reader) blameable(t ledger.Verified) []report.Claim {
	unknown := func(c report.Claim) bool { return !c.Possible(rd.plan) }
	if era := rd.revoker.book.State().Era; era != 0 && slices.ContainsFunc(t.Spoiled, unknown) &&
		rd.plan.TimeOf(t.Slot) < roster.TimeOf(api.Time(era).UTC()).Add(lostLingers) {
		return nil
	}
	return t.Spoiled
}
