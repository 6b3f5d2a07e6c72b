package control

import (
	"slices"
	"time"

	"example.com/levee/internal/ledger"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// lostLingers is how long after a restore the lost network's sensors may still have been running.
const lostLingers = time.Hour

// blameable returns the witness records with false tags that may be held against a report's sender. The lost
// network may have had sensors that the backup lacks, and a record of one spoils all that share its tag.
func (rd *reader) blameable(t ledger.Verified) []report.Claim {
	if rd.planMayBeBehind() {
		return nil
	}
	unknown := func(c report.Claim) bool { return !c.Possible(rd.plan) }
	if slices.ContainsFunc(t.Spoiled, unknown) && rd.plan.TimeOf(t.Slot) < rd.office.RestoredAt().Add(lostLingers) {
		return nil
	}
	return t.Spoiled
}

// BeginBackup must be called before the process catches up for a backup, which then has all that was confirmed by now.
func (n *Node) BeginBackup(wall roster.Time) {
	n.lock(wall)
	defer n.mu.Unlock()
	n.office.BeginBackup()
}

// Eras returns each era of the network or of a lost one, the latest first, with when it began.
func (n *Node) Eras() (eras []revision.Era, began []roster.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.office.Eras()
}
