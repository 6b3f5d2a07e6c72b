package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
)

// lostLingers is how long after a restore the lost network's sensors may still have been running.
const lostLingers = time.Hour

// restoredAt returns when the network was last restored, or 0 if it never was.
func restoredAt(public *keys.Public) roster.Time {
	return roster.Time(0).Add(time.Duration(public.Era().Number) * time.Millisecond)
}

// blameable returns the witness records with false tags that may be held against a report's sender. The lost
// network may have had sensors that the backup lacks, and a record of one spoils all that share its tag.
func (rd *reader) blameable(t ledger.Verified) []report.Claim {
	unknown := func(c report.Claim) bool { return !c.Possible(rd.plan) }
	if slices.ContainsFunc(t.Spoiled, unknown) && rd.plan.TimeOf(t.Slot) < restoredAt(rd.auditor.public).Add(lostLingers) {
		return nil
	}
	return t.Spoiled
}
