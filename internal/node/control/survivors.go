package control

import (
	"slices"
	"time"

	"example.com/levee/internal/node/ledger"
	"example.com/levee/internal/proto/keys"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/report"
	"example.com/levee/internal/proto/roster"
	"example.com/levee/internal/proto/signedlog"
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

// takeStray files again the entries in a batch that no longer fits its chain, since the lost network had expired earlier
// ones. Only chains of entries are ever cut. The node keeps the batch until it shows it again, by when they have spread.
func (hist *history) takeStray(out message.Sender, node *storageNode, b *signedlog.Batch) {
	if restoredAt(hist.expirer.public) == 0 || !b.Log.Office || !hist.layout.owned.Contains(b.Log.Subregion) || !hist.startup.ready.Load() {
		return
	}
	spread := true
	for _, r := range recordsOf(b) {
		if r.Segment == nil {
			return
		}
		learnt, known := hist.catalog.Learnt(r.Segment.ID)
		if !known {
			hist.office.fileEntry(*r.Segment)
		}
		spread = spread && known && hist.clock.Steady().Sub(learnt) >= ripeAfter
	}
	if spread && allCopies(hist.layout.subregion(b.Log.Subregion)) {
		out.Send(node.addr, &message.Message{Stray: b})
	}
}
